# shellcheck shell=bash
# Shared by the scripts that build and test the relocatable archive and the RPMs.

# Those of Rocky Linux 9.
readonly GLIBC_VERSION=2.34 GCC_VERSION=11 GLIBCXX_VERSION=3.4.29 CXXABI_VERSION=1.3.13
export GLIBC_VERSION GCC_VERSION GLIBCXX_VERSION CXXABI_VERSION

fail() {
  echo "${0##*/}: $*" >&2
  exit 1
}

# usage: install_conda_packages DIRECTORY PACKAGE...
# Leaves an existing DIRECTORY as it is, so any conda client can create it.
install_conda_packages() {
  local directory=$1
  shift
  [[ ! -d $directory/conda-meta ]] || return 0
  command -v micromamba >/dev/null ||
    fail "micromamba is not in \$PATH. Install it, or run: conda create -p $directory -c conda-forge $*"
  micromamba create --yes --quiet --prefix "$directory" --override-channels --channel conda-forge "$@"
}

# Prints the paths of the libraries that the ELF file $1 loads on this host, except those of glibc.
list_libraries() {
  env -u LD_LIBRARY_PATH -u LD_PRELOAD ldd "$1" |
    awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|pthread|rt|resolv)\.so/ { print $3 }'
}

# Prints the version in the build directory $1.
get_version() { sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$1/CMakeCache.txt"; }

# Prints the name of the archive of the build directory $1, without ".tar.gz".
get_archive_name() { echo "stripeflow-$(get_version "$1")-linux-$(uname -m)"; }
