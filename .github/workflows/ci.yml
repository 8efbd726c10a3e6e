# All the checks are in .ci/run, so that they are the same here and on a contributor's machine.
name: CI

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:

permissions:
  contents: read

jobs:
  # An ordinary runner has four cores, so each step gets one to itself. `tight` needs six: it runs only if the
  # repository's variable LARGE_RUNNER names such a runner, which `e2e` and `audit` then use too.
  list:
    runs-on: ubuntu-latest
    outputs:
      steps: ${{ steps.list.outputs.steps }}
    steps:
      - uses: actions/checkout@v4
      - id: list
        run: |
          steps=$(.ci/run --list | jq -cnR '[inputs | select(. != "tight" or env.LARGE_RUNNER != "")]')
          echo "steps=$steps" >>"$GITHUB_OUTPUT"
        env:
          LARGE_RUNNER: ${{ vars.LARGE_RUNNER }}

  check:
    needs: list
    strategy:
      fail-fast: false
      matrix:
        step: ${{ fromJSON(needs.list.outputs.steps) }}
    runs-on: ${{ contains(fromJSON('["tight", "e2e", "audit"]'), matrix.step) && vars.LARGE_RUNNER || 'ubuntu-latest' }}
    # The script installs Debian packages, as root.
    container: golang:1.26-bookworm
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
        with: { fetch-depth: 0 }
      - uses: actions/setup-node@v4
        with: { node-version: 20 }
      - run: git config --global --add safe.directory "$PWD"
      - run: .ci/run ${{ matrix.step }}
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs-${{ strategy.job-index }}
          path: out/ci/*.log

  release:
    if: startsWith(github.ref, 'refs/tags/')
    needs: check
    runs-on: ubuntu-latest
    container: golang:1.26-bookworm
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
        with: { fetch-depth: 0 }
      - run: git config --global --add safe.directory "$PWD"
      - run: .ci/release --publish
        env:
          GITHUB_TOKEN: ${{ secrets.GITHUB_TOKEN }}
