#!/usr/bin/env bash
# Packages build/release/lockstep, its libraries, etcd and the Python client.
# Run scripts/build.sh first.
#
# Usage: scripts/package.sh [OUTPUT_DIRECTORY]   (default: dist)
# Writes the relocatable tree lockstep/, an archive of it, a Debian package and a wheel.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
program=build/release/lockstep
release=$("$program" -V | cut -d' ' -f2)
tree=$output_directory/lockstep
# ldd does not show the code that headers contribute.
mapfile -t compiled_in_packages < <(grep -e '-dev$' scripts/packages.txt | grep -vE 'benchmark|gmock|gtest')

# The C library stays the host's: it must match the host's loader and name service modules.
list_libraries() {
  ldd "$program" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|resolv)\.so/ { print $3 }'
}

# dpkg may record a library with or without /usr. The file name alone would also match the copy in an
# installed lockstep package.
list_library_packages() {
  list_libraries | sed -E 's|^(/usr)?|*|' | xargs dpkg-query --search | cut -d: -f1 | sort -u
}

# Debian's copyright files refer to the full texts in /usr/share/common-licenses.
write_licenses() {
  local package directory=$tree/share/licenses
  for package in $(list_library_packages) "${compiled_in_packages[@]}"; do
    cp -L "/usr/share/doc/$package/copyright" "$directory/$package"
  done
  cp -r .tools/etcd-licenses "$directory/etcd"
  cp -rL /usr/share/common-licenses "$directory/"
  # The LGPL requires the way to the source of each library.
  # shellcheck disable=SC2016,SC2046
  dpkg-query --show -f '${Package}: apt-get source ${source:Package}=${source:Version}\n' \
    $(list_library_packages) "${compiled_in_packages[@]}" >"$directory/SOURCES"
}

# Builds from a copy, because setuptools writes into the source directory.
write_wheel() {
  local source_directory=$output_directory/wheel-source
  rm -rf "$source_directory"
  mkdir "$source_directory"
  cp -r python/lockstep python/pyproject.toml LICENSE "$source_directory"
  /usr/bin/python3 -m pip wheel --quiet --no-deps --no-index --no-build-isolation \
    --wheel-dir "$output_directory" "$source_directory"
  rm -r "$source_directory"
}

write_tree() {
  rm -rf "$tree"
  mkdir -p "$tree"/{lib,libexec,share/licenses}
  llvm-strip-19 --strip-debug -o "$tree/lockstep" "$program"
  cp .tools/bin/{etcd,etcdctl,etcdutl} "$tree/libexec/"
  list_libraries | xargs install -m 644 -t "$tree/lib"
  write_licenses
  # Unlike RUNPATH, RPATH also applies to the libraries' own dependencies.
  # shellcheck disable=SC2016
  patchelf --force-rpath --set-rpath '$ORIGIN/lib' "$tree/lockstep"
  cp -r LICENSE README.md CHANGELOG.md docs journal deploy proto "$tree/share/"
  # The package has no source code, so a link to it becomes a path.
  # shellcheck disable=SC2016
  find "$tree/share" -name '*.md' -exec sed -i -E \
    's#\[([^]]*)\]\((\.\./)*((experiments|python|scripts|src|tests)/[^)]*)\)#\1 (`\3`)#g' {} +
}

write_debian_package() {
  local root=$output_directory/debian-root
  rm -rf "$root"
  mkdir -p "$root"/{DEBIAN,usr/bin,usr/lib/systemd/system}
  cp -a "$tree" "$root/usr/lib/"
  ln -s ../lib/lockstep/lockstep "$root/usr/bin/lockstep"
  cp deploy/systemd/*.service "$root/usr/lib/systemd/system/"
  sed "s/@VERSION@/$release/" deploy/debian/control >"$root/DEBIAN/control"
  install -m 755 deploy/debian/postinst "$root/DEBIAN/"
  dpkg-deb --root-owner-group -Zzstd --build "$root" "$output_directory/lockstep_${release}_amd64.deb"
  rm -r "$root"
}

write_tree
tar -C "$output_directory" -czf "$output_directory/lockstep-$release-linux-x86_64.tar.gz" lockstep
write_debian_package
write_wheel
