# Build from the repository root: docker build --file deploy/Dockerfile --tag waybill .

FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock README.md ./
COPY .cargo .cargo
COPY crates crates
COPY scripts scripts
RUN CARGO_PROFILE_RELEASE_DEBUG=false scripts/build-release.sh

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists
RUN useradd --uid 7400 --no-create-home waybill && install --directory --owner waybill --mode 0700 /data
COPY --from=build /source/target/pgo/release/waybill /usr/local/bin/waybill
USER 7400
VOLUME /data
# With these addresses, `serve` refuses to start without a password, TLS and WAYBILL_ADVERTISE. That has
# no default, because a container's own host name and IP address change when it is replaced.
ENV WAYBILL_DATA_DIR=/data/node WAYBILL_LISTEN=0.0.0.0:7400 WAYBILL_HTTP_LISTEN=0.0.0.0:7480
EXPOSE 7400 7480
ENTRYPOINT ["waybill"]
CMD ["serve"]
