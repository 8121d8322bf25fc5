# Builds once, and runs checks side by side within the machine's cores. Source it from the root.
#
#   build                           builds every module, which the stages then share and never change
#   stage NAME CORES COMMAND...     starts the command as soon as that many cores are free
#   await NAME...                   waits for those stages, and ends the run if one failed
#   finish                          waits for all stages, reports, and fails if one of them did
#
# A stage finds its budget in CORES. A machine with fewer cores than a stage asks for gives it all
# that there are, so on 2 cores the stages mostly take turns.

logs=$PWD/target/ci/logs
repository=$PWD/target/ci/repository
machine_cores=$(nproc)
stages=()
declare -A cores_by_pid=() pid_by_name=()

rm -rf "$logs"
mkdir -p "$logs"
trap 'for pid in "${!cores_by_pid[@]}"; do kill -- "-$pid" 2>/dev/null || true; done' EXIT
trap 'exit 130' INT TERM

at_most() {
  echo $(($1 < $2 ? $1 : $2))
}

modules() {
  sed -n 's,.*<module>\(.*\)</module>,\1,p' pom.xml
}

maven_command=(mvn)

maven() {
  MAVEN_OPTS="-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m" \
    "${maven_command[@]}" -B "$@"
}

# in_own_session COMMAND... is for tests that are a cluster's clients. Linux shares the cores out by
# session, and every node has its own, so clients would starve in the one that all stages share.
in_own_session() {
  local maven_command=(setsid --wait setpriv --pdeathsig TERM mvn)
  "$@"
}

# Maven starts a module's tests only after those of all that it depends on. With the modules
# installed in a private repository, each can have a Maven of its own.
build() {
  .ci/link-repository "$repository"
  # The one test makes Maven fetch what Surefire needs, before many stages would all at once.
  mvn -B -q -T1C -Dquick -Dtest=IdsTest -Dmaven.javadoc.skip -Dmaven.source.skip \
    "-Dmaven.repo.local=$repository" install dependency:build-classpath -Dmdep.outputFile=target/classpath
}

# module_tests MODULE JVMS [MAVEN_OPTION...] runs that many test classes at once, but at most one for
# every four cores. Each JVM sizes its threads and its nodes as if for four cores, or for its share.
module_tests() {
  local jvms seen
  jvms=$(at_most "$2" $(((machine_cores + 3) / 4)))
  seen=$(at_most $((CORES / jvms > 4 ? CORES / jvms : 4)) "$machine_cores")
  # A test's nodes live for seconds, so optimized code never pays.
  CENOTAPH_NODE_OPTS="-XX:TieredStopAtLevel=1 ${CENOTAPH_NODE_OPTS:-}" \
    maven -Dquick "-Dmaven.repo.local=$repository" -pl "$1" surefire:test@default-test \
    "-DforkCount=$jvms" "-DargLine=-XX:ActiveProcessorCount=$seen" "${@:3}"
}

log_of() {
  echo "$logs/${1//[ \/]/-}"
}

await_free_cores() {
  local pid free
  while true; do
    free=$machine_cores
    for pid in "${!cores_by_pid[@]}"; do
      if kill -0 "$pid" 2>/dev/null; then
        free=$((free - cores_by_pid[$pid]))
      else
        unset "cores_by_pid[$pid]"
      fi
    done
    ((free < $1)) || return 0
    sleep 0.5
  done
}

run_stage() {
  local name=$1 began=$SECONDS verdict=passed log status cpu
  log=$(log_of "$name")
  # Within a condition, Bash would let a function go on after a failed command.
  set +e
  TIMEFORMAT='%0U + %0S'
  { time { (set -e && "${@:2}") >"$log.log" 2>&1; }; } 2>"$log.cpu"
  status=$?
  ((status == 0)) || verdict=FAILED
  cpu=$(($(tail -n 1 "$log.cpu")))
  printf '%-34s %-7s %6s %6s %6s %6s\n' "$name" $verdict "$began" $((SECONDS - began)) "$CORES" $cpu |
    tee "$log.result"
}

heading() {
  printf '%-34s %-7s %6s %6s %6s %6s\n' stage result began took cores CPU
}

stage() {
  local cores
  cores=$(at_most "$2" "$machine_cores")
  ((${#stages[@]})) || heading
  await_free_cores "$cores"
  stages+=("$1")
  # Each stage has a process group of its own, so that an interrupt stops all of it.
  set -m
  CORES=$cores run_stage "$1" "${@:3}" </dev/null &
  set +m
  cores_by_pid[$!]=$cores
  pid_by_name[$1]=$!
}

passed() {
  grep -qs ' passed ' "$(log_of "$1").result"
}

# await NAME... goes on once these stages have passed. If one fails, it reports and ends the run.
await() {
  local name
  for name in "$@"; do
    while kill -0 "${pid_by_name[$name]}" 2>/dev/null; do sleep 0.2; done
    passed "$name" || { finish || exit; }
  done
}

finish() {
  local name failed=()
  await_free_cores "$machine_cores"
  for name in "${stages[@]}"; do
    if passed "$name"; then
      printf '\n==== %s\n' "$name"
      # Of Maven's output, Surefire's closing lines are enough.
      sed '0,/^\[INFO\] Results:/{/^\[INFO\]/d}' "$(log_of "$name").log" | tail -n 12
    else
      failed+=("$name")
    fi
  done
  printf '\nTimes are in seconds, and the logs are in %s\n' "$logs"
  heading
  for name in "${stages[@]}"; do
    cat "$(log_of "$name").result" || true
  done
  for name in "${failed[@]}"; do
    printf '\n==== %s FAILED\n' "$name"
    tail -n 300 "$(log_of "$name").log"
  done
  printf '\n%s of %s stages passed, in %s s\n' $((${#stages[@]} - ${#failed[@]})) ${#stages[@]} $SECONDS
  ((${#failed[@]} == 0))
}
