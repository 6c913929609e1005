#!/usr/bin/env bash
# Unpacks the source of go-redis 9 and its dependencies, as a GOPATH at DIRECTORY/usr/share/gocode.
# Debian has it from forky on. The machine's own packages and lists are left alone.
# Usage: fetch.sh DIRECTORY
set -euo pipefail
mkdir -p "$1/lists/partial"
cd "$1"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian forky main" >sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists"
    -o "Dir::Cache=$PWD" -o APT::Sandbox::User=root)
"${apt[@]}" update
"${apt[@]}" download golang-github-{redis-go-redis,cespare-xxhash-v2,dgryski-go-rendezvous}-dev
for package in *.deb; do dpkg-deb --extract "$package" .; done
rm -r lists ./*.deb
# Without modules, Go takes the version in an import's path for a directory.
ln -sfn . usr/share/gocode/src/github.com/redis/go-redis/v9
