FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_DEBUG=false cargo build --locked --release --package shardfold

FROM debian:bookworm-slim
# For archives and caches at HTTPS addresses.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/shardfold /usr/local/bin/
ENTRYPOINT ["shardfold"]
