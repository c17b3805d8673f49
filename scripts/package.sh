#!/usr/bin/env bash
# Packages build/release/lockstep, its libraries and etcd. Run scripts/build.sh first.
#
# Usage: scripts/package.sh [OUTPUT_DIRECTORY]   (default: dist)
# Writes the relocatable tree lockstep/, an archive of it, and a Debian package.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
program=build/release/lockstep
release=$("$program" -V | cut -d' ' -f2)
tree=$output_directory/lockstep

# The C library stays the host's: it must match the host's loader and name service modules.
list_libraries() {
  ldd "$program" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|resolv)\.so/ { print $3 }'
}

list_library_packages() {
  list_libraries | sed 's|.*/|*/|' | xargs dpkg-query --search | cut -d: -f1 | sort -u
}

write_tree() {
  local package
  rm -rf "$tree"
  mkdir -p "$tree"/{lib,libexec,share/licenses}
  llvm-strip-19 --strip-debug -o "$tree/lockstep" "$program"
  cp build/release/libexec/etcd "$tree/libexec/"
  list_libraries | xargs install -m 644 -t "$tree/lib"
  for package in $(list_library_packages); do
    cp -L "/usr/share/doc/$package/copyright" "$tree/share/licenses/$package"
  done
  # Unlike RUNPATH, RPATH also applies to the libraries' own dependencies.
  # shellcheck disable=SC2016
  patchelf --force-rpath --set-rpath '$ORIGIN/lib' "$tree/lockstep"
  cp -r LICENSE README.md docs deploy proto "$tree/share/"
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
