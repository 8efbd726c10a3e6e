# From the repository's root: docker build -f deploy/Dockerfile -t larchmont .
# This file has never been built, for want of a Docker daemon. The package and the archive are tested.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# The flag lets the BLS library run on any x86-64 processor, and still use ADX where there is one.
RUN CGO_CFLAGS="-O2 -D__BLST_PORTABLE__" go build -trimpath -o /larchmont ./cmd/larchmont

FROM debian:bookworm-slim
# Time servers, and nodes and webhooks behind HTTPS, are known by the authorities' certificates.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN useradd --system --create-home --home-dir /var/lib/larchmont larchmont
COPY --from=build /larchmont /usr/local/bin/larchmont
USER larchmont
VOLUME /var/lib/larchmont
# Loopback inside a container reaches nobody. Publish 8420 only to those who should have the API.
ENV LARCHMONT_HOME=/var/lib/larchmont LARCHMONT_API_LISTEN=0.0.0.0:8420
EXPOSE 8420 8430 8430/udp 8431 8431/udp
HEALTHCHECK --start-period=5m CMD ["larchmont", "status"]
ENTRYPOINT ["larchmont"]
CMD ["node"]
