# shellcheck shell=bash
# Finds or installs the JDK and Maven, and builds a checkout. The caller sets $root.
tools_directory=$root/.tools

exit_with_error() {
  echo "loglake: $*" >&2
  exit 1
}

# Installs conda-forge packages into .tools/$1, once. Fails if there is no conda package manager.
install_conda_packages() {
  local prefix=$tools_directory/$1 package_manager
  shift
  package_manager=$(type -P micromamba mamba conda | head -n 1) || true
  [[ -n $package_manager ]] && mkdir -p "$tools_directory" || return 1
  (
    flock 9
    [[ -f $prefix/.packages && $(<"$prefix/.packages") == "$*" ]] && exit 0
    echo "Installing $* from conda-forge into $prefix" >&2
    rm -rf "$prefix"
    "$package_manager" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$@" >&2 &&
      echo "$*" >"$prefix/.packages"
  ) 9>"$prefix.lock"
}

# Exports JAVA_HOME. An unpacked release needs only a runtime; a checkout needs javac.
find_jdk() {
  local candidate program=java
  [[ -f $root/pom.xml ]] && program=javac
  for candidate in "${JAVA_HOME:-}" "$(dirname "$(dirname "$(readlink -f "$(type -P java)")")")" \
    /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $candidate/bin/$program ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  install_conda_packages jdk openjdk=25 ||
    exit_with_error "JDK 25 was not found: install it (for example Temurin 25 from https://adoptium.net, or the package openjdk-25-jdk) and set JAVA_HOME"
  export JAVA_HOME=$tools_directory/jdk/lib/jvm
}

# Sets $maven.
find_maven() {
  maven=$(type -P mvn) && return
  install_conda_packages maven maven openjdk=25 ||
    exit_with_error "Maven was not found: install Apache Maven 3.8 or later (the package maven) and put mvn on PATH"
  maven=$tools_directory/maven/bin/mvn
}

get_release_number() {
  sed -n 's|.*<revision>\(.*\)</revision>.*|\1|p' "$root/pom.xml"
}

# Sets $library_directory to the jars of the current sources. Each version of the sources has its own
# directory, so a build never changes the jars of a running node.
build_if_stale() {
  local source_checksum
  source_checksum=$(cd "$root" && find pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z |
    xargs -0 cksum | sha256sum | cut -c 1-16)
  library_directory=$tools_directory/builds/$source_checksum
  is_build_complete && return
  find_maven
  mkdir -p "$tools_directory/builds"
  (
    flock 9
    is_build_complete && exit 0
    echo "Building LogLake (log: $tools_directory/build.log)" >&2
    cd "$root"
    "$maven" -B -T1C -pl bench -am -Dmaven.test.skip=true package >"$tools_directory/build.log" 2>&1 9>&- </dev/null ||
      exit_with_error "the build failed: $(grep -m 1 -E '^\[ERROR\] [^C]' "$tools_directory/build.log")"
    find "$tools_directory/builds" -mindepth 1 -maxdepth 1 -mtime +7 -exec rm -rf {} +
    rm -rf "$library_directory" "$library_directory.partial"
    mkdir -p "$library_directory.partial/bench"
    # The target directories keep the jars of earlier releases.
    release_number=$(get_release_number)
    cp "bench/target/loglake-bench-$release_number.jar" "$library_directory.partial/bench"
    IFS=: read -ra jars <<<"$(<cli/target/classpath.txt)"
    for jar in "${jars[@]}" "$PWD/cli/target/loglake-cli-$release_number.jar"; do
      case $jar in
        */target/loglake-*) cp "$jar" "$library_directory.partial" ;;
        *) ln -s "$jar" "$library_directory.partial" ;;
      esac
    done
    mv "$library_directory.partial" "$library_directory"
  ) 9>"$tools_directory/build.lock"
}

# Third-party jars are links into the Maven repository, which may have been deleted since the build.
is_build_complete() {
  [[ -d $library_directory && -z $(find "$library_directory" -xtype l -print -quit) ]]
}
