# From the repository's root: docker build --file deploy/Dockerfile --tag tenure:0.5.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked --package tenure && strip --strip-debug target/release/tenure

FROM debian:bookworm-slim
COPY --from=build /source/target/release/tenure /usr/local/bin/tenure
# The archiver checks its object store against these.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists
RUN install --directory --owner 10001 --group 10001 /data
# A memory node refuses the container's own layer. Mount a named volume here, or a new container starts empty.
VOLUME /data
USER 10001:10001
WORKDIR /data
ENTRYPOINT ["tenure"]
