# Datagrams beside TCP

Being measured.
