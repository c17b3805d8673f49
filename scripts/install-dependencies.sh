#!/usr/bin/env bash
# Installs, on Debian 12, what is missing to build Lockstep and, with --tests, to test it.
# Programs that are not installed system-wide go to .tools/bin.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/debian_packages.sh
source scripts/debian_packages.sh
tools_directory=$PWD/.tools
mkdir -p "$tools_directory/bin"

run_apt() {
  local sudo=()
  ((EUID == 0)) || sudo=(sudo)
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq "$@"
}

update_package_index() {
  [[ -v index_updated ]] || run_apt update
  index_updated=1
}

install_packages() {
  local package missing_packages=()
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing_packages+=("$package")
  done <"$1"
  ((${#missing_packages[@]} > 0)) || return 0
  update_package_index
  run_apt install -y --no-install-recommends "${missing_packages[@]}"
}

# Takes one program out of a Debian package. Installing the package would start a system service.
unpack_program() {
  local package=$1 program=$2 installed_name=${3:-$2}
  [[ -x $tools_directory/bin/$installed_name ]] && return
  update_package_index
  run_in_temporary_directory download_program "$package" "$program" "$installed_name"
}

download_program() {
  apt-get -qq download "$1"
  dpkg -x ./*.deb content
  mv "content/usr/bin/$2" "$tools_directory/bin/$3"
}

run_in_temporary_directory() (
  directory=$(mktemp -d)
  trap 'rm -r "$directory"' EXIT
  cd "$directory"
  "$@"
)

# The conda-forge Python tests the client against current grpcio and protobuf, and reads Parquet.
install_conda_tools() {
  [[ -x $tools_directory/bin/conda-python ]] && return
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH: tests that need MinIO, grpcurl, Helm or Parquet are skipped." >&2
    return
  fi
  # --quiet would also hide the cause of a failure.
  micromamba create -y -p "$tools_directory/conda" -c conda-forge --override-channels \
    grpcurl minio-server mypy ruff python=3.12 grpcio numpy pip protobuf pyarrow pytest requests \
    types-protobuf types-requests >/dev/null
  ln -sf ../conda/bin/{grpcurl,minio,mypy,ruff} "$tools_directory/bin/"
  ln -sf ../conda/bin/python "$tools_directory/bin/conda-python"
}

install_helm() {
  [[ -x $tools_directory/bin/helm ]] && return
  command -v micromamba >/dev/null || return 0
  micromamba create -y -p "$tools_directory/helm" -c conda-forge --override-channels \
    kubernetes-helm >/dev/null
  ln -sf ../helm/bin/helm "$tools_directory/bin/"
}

install_packages scripts/packages.txt
[[ -d $tools_directory/etcd-licenses ]] || run_in_temporary_directory download_etcd "$tools_directory"
if [[ ${1:-} == --tests ]]; then
  install_packages scripts/test-packages.txt
  # The oldest supported etcd, for tests/test_etcd_operation.py.
  unpack_program etcd-server etcd etcd-3.4
  unpack_program prometheus prometheus
  unpack_program prometheus promtool
  install_conda_tools
  install_helm
fi
