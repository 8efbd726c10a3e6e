# A payroll paid every row to the last row's payee

**Who found it.** A model that tested the clients.

**How it showed.** An iterator reused its `Steps` for rows of 100, 200 and 300. All were finalized, and the payees had 0, 0 and 900.

**Cause.** Orders wait until a batch is full, and only their memos were copied. The SDK did the same.

**Fix.** Go copies the steps and each step's sale. The SDK copies the steps and the cosigners.

**Test.** `TestAPayrollPaysEachRowAsItWasReadThoughItsReaderReusesItsSteps`, and its twin in `payroll.test.ts`.

**Cost.** None.
