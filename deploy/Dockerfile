# From the repository's root: docker build -f deploy/Dockerfile -t larchmont .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
COPY third_party third_party
RUN go mod download
COPY . .
RUN go build -trimpath -o /larchmont ./cmd/larchmont

FROM debian:bookworm-slim
RUN useradd --system --create-home --home-dir /var/lib/larchmont larchmont
COPY --from=build /larchmont /usr/local/bin/larchmont
USER larchmont
VOLUME /var/lib/larchmont
# Loopback inside a container reaches nobody. Publish 8420 only to those who should have the API.
ENV LARCHMONT_HOME=/var/lib/larchmont LARCHMONT_API_LISTEN=0.0.0.0:8420
EXPOSE 8420 8430 8431
HEALTHCHECK --start-period=5m CMD ["larchmont", "status"]
ENTRYPOINT ["larchmont"]
CMD ["node"]
