version: "2"
run:
  build-tags: [e2e, planted, slow]
linters:
  default: standard
  enable: [bodyclose, errorlint, funlen, misspell, nilerr, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    funlen: { lines: 70, statements: -1, ignore-comments: true }
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [funlen, unparam]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/larchmont-pay/larchmont]
