module agedindex

go 1.26
