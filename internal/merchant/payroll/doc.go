// Package payroll pays the rows of a spreadsheet, each once, however often it is killed and run again.
//
// Two rules give that, whatever happens to the file between runs:
//   - every transfer is in the payroll's record before it is sent;
//   - a row is signed only if each transfer there is proved rejected, or stands for another row.
//
// A third guards against a mistyped name: no row is signed that another payroll may have paid, unless that is asked for.
// After a relaunch, all three take in the records of the chains before.
//
// # What a file may hold
//
// A misread amount cannot be taken back, so whatever could be read in two ways is refused, by its line.
//
//   - The heading, each cell or --unit must name the unit, which is the network's or "minor". A row's currency must be that one.
//   - A heading may not say more than what its column holds, as "Gross amount" and "Address (amounts in cents)" do.
//   - Where commas part the cells, an amount that has a comma needs quotation marks: 12,50 may be 12 for employee 50.
//
// Between runs, rows that are unsent or rejected may change, and the next run pays them. An account pays one payroll at a time.
package payroll
