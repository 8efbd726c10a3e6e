# What a release holds. Build one with .ci/release.
version: 2
project_name: larchmont
dist: out/dist

before:
  hooks:
    - mkdir -p out/completions
    - sh -c 'for shell in bash zsh fish; do go run ./cmd/larchmont completion $shell >out/completions/larchmont.$shell || exit; done'

builds:
  - main: ./cmd/larchmont
    # The BLS library is in C, so another target needs a C compiler for it.
    targets: [linux_amd64_v1]
    env:
      - CGO_ENABLED=1
      # With this it runs on any x86-64 processor, and still uses the ADX instructions where there are any.
      - CGO_CFLAGS=-O2 -D__BLST_PORTABLE__
    # A static program runs whatever the system's C library.
    tags: [netgo, osusergo]
    flags: [-trimpath]
    ldflags:
      - -w -linkmode=external -extldflags=-static
      - -X github.com/larchmont-pay/larchmont/internal/platform/process.version=v{{ .Version }}
      - -X github.com/larchmont-pay/larchmont/internal/platform/process.commit={{ .Env.COMMIT }}
    mod_timestamp: "{{ .Env.COMMIT_TIME }}"

snapshot:
  version_template: "{{ incpatch .Version }}-dev.{{ .Env.COMMIT_TIME }}"

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    files:
      - LICENSE
      - README.md
      - CHANGELOG.md
      - SECURITY.md
      - docs/*.md
      - docs/*.png
      - docs/*.svg
      - journal/*.md
      - deploy/README.md
      - deploy/systemd
      - deploy/prometheus/alerts.yml
      - deploy/grafana
      - { src: out/completions/*, dst: completions, strip_parent: true }

nfpms:
  - formats: [deb]
    file_name_template: "{{ .ProjectName }}_{{ .Version }}_{{ .Arch }}"
    description: A payments chain that hands off from mining to stake while it runs
    homepage: https://github.com/larchmont-pay/larchmont
    maintainer: The Larchmont maintainers <larchmont-pay@users.noreply.github.com>
    license: Apache-2.0
    section: net
    dependencies: [passwd, ca-certificates]
    scripts: { preinstall: deploy/debian/preinst, postinstall: deploy/debian/postinst, preremove: deploy/debian/prerm }
    contents:
      - { src: deploy/systemd/larchmont.target, dst: /usr/lib/systemd/system/larchmont.target }
      - { src: deploy/systemd/larchmont-bbr.service, dst: /usr/lib/systemd/system/larchmont-bbr.service }
      - { src: deploy/systemd/larchmont-clock.service, dst: /usr/lib/systemd/system/larchmont-clock.service }
      - { src: deploy/systemd/larchmont-peer-keys.service, dst: /usr/lib/systemd/system/larchmont-peer-keys.service }
      - { src: deploy/systemd/larchmont-pin-keys.service, dst: /usr/lib/systemd/system/larchmont-pin-keys.service }
      - { src: deploy/systemd/larchmont-upgrade.service, dst: /usr/lib/systemd/system/larchmont-upgrade.service }
      - { src: deploy/systemd/larchmont@.service, dst: /usr/lib/systemd/system/larchmont@.service }
      - { src: deploy/systemd/larchmont@engine.service.d/*, dst: /usr/lib/systemd/system/larchmont@engine.service.d/ }
      - { src: deploy/systemd/larchmont@consensus.service.d/*, dst: /usr/lib/systemd/system/larchmont@consensus.service.d/ }
      - { src: deploy/systemd/larchmont@signer.service.d/*, dst: /usr/lib/systemd/system/larchmont@signer.service.d/ }
      - { src: out/completions/larchmont.bash, dst: /usr/share/bash-completion/completions/larchmont }
      - { src: out/completions/larchmont.zsh, dst: /usr/share/zsh/vendor-completions/_larchmont }
      - { src: out/completions/larchmont.fish, dst: /usr/share/fish/vendor_completions.d/larchmont.fish }
      - { src: LICENSE, dst: /usr/share/doc/larchmont/copyright }
      - { src: README.md, dst: /usr/share/doc/larchmont/README.md }
      - { src: CHANGELOG.md, dst: /usr/share/doc/larchmont/CHANGELOG.md }
      - { src: SECURITY.md, dst: /usr/share/doc/larchmont/SECURITY.md }
      - { src: docs/*.md, dst: /usr/share/doc/larchmont/docs/ }
      - { src: docs/*.png, dst: /usr/share/doc/larchmont/docs/ }
      - { src: docs/*.svg, dst: /usr/share/doc/larchmont/docs/ }
      - { src: journal/*.md, dst: /usr/share/doc/larchmont/journal/ }
      - { src: deploy/README.md, dst: /usr/share/doc/larchmont/deploy/README.md }
      - { src: deploy/prometheus/alerts.yml, dst: /usr/share/doc/larchmont/deploy/prometheus/alerts.yml }
      - { src: deploy/grafana/larchmont.json, dst: /usr/share/doc/larchmont/deploy/grafana/larchmont.json }

checksum:
  name_template: SHA256SUMS

# CHANGELOG.md is written by hand, and a maintainer publishes the draft.
changelog:
  disable: true
release:
  draft: true
