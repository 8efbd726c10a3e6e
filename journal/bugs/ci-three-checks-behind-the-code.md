# Three checks failed after fixes that had run only their own tests

**Who found it.** CI.

| Check | Cause | Fix |
|---|---|---|
| `experiments` | The reader of network files gained a library that an experiment's `go.sum` lacked | `go mod tidy` there |
| `planted` | The line that one bug is planted in had changed | The same bug is planted in the new line |
| `TestAnImportThatRestsOnAGuessNeedsItsRootOrSupply` | Two likely headings were refused even with `--supply` | They are refused only without it |
