# Sourced by the examples: a throw-away PostgreSQL server and cluster, removed again at exit.
# PORT is the first of the 20 loopback ports that they use, and POSTGRES_BIN picks another server.
here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
. "$here/../common.sh"
cenotaph=$here/../../bin/cenotaph
programs=${POSTGRES_BIN:-$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)}
if [[ ! -x $programs/initdb ]]; then
  echo "This needs PostgreSQL 15 or later: apt-get install postgresql" >&2
  exit 1
fi

unset "${!PG@}"
export PGHOST=127.0.0.1 PGPORT=${PORT:-7600} PGUSER=postgres PGDATABASE=bank
work=$(mktemp -d)
agents=()
mkdir "$work/server"
as=()
if ((EUID == 0)); then # PostgreSQL does not run as root.
  as=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
  chmod o+x "$work"
  chown nobody "$work/server"
fi

server() { (cd "$work/server" && "${as[@]}" "$programs/$1" "${@:2}" >/dev/null); }
sql() { "$programs/psql" -XqAt -v ON_ERROR_STOP=1 -v VERBOSITY=verbose "$@"; }
operate() { "$cenotaph" "$@" --dir "$work/cluster"; }

# eventually TEXT COMMAND...
eventually() {
  for _ in $(seq 60); do
    (expect "$@" 2>/dev/null) && return
    sleep 0.5
  done
  expect "$@"
}

clean_up() {
  stop_agents
  [[ ! -f $work/cluster/cluster.json ]] || "$cenotaph" down --dir "$work/cluster" >/dev/null
  for folder in replica data; do
    [[ ! -f $work/server/$folder/postmaster.pid ]] || server pg_ctl -D $folder -m immediate stop
  done
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# Its arguments are lines for postgresql.conf.
start_server() {
  server initdb -D data -U postgres -A trust -E UTF8 --locale=C -N
  printf '%s\n' "listen_addresses = '127.0.0.1'" "unix_socket_directories = ''" "$@" \
    >>"$work/server/data/postgresql.conf"
  # As on a stock server, the role that records refusals needs its password.
  printf 'host all %s 127.0.0.1/32 %s\n' postgres,ledger,cenotaph,app trust all scram-sha-256 \
    >"$work/server/data/pg_hba.conf"
  echo 'host replication postgres 127.0.0.1/32 trust' >>"$work/server/data/pg_hba.conf"
  server pg_ctl -D data -l log start
  server createdb bank
  server createuser app
}

# Its argument, if any, is more of the store's JSON.
start_cluster() {
  echo "{\"stores\": [{\"name\": \"bank\", \"kind\": \"external\"${1:+, $1}}]}" >"$work/topology.json"
  "$cenotaph" up --dir "$work/cluster" --topology "$work/topology.json" --base-port $((PGPORT + 1))
}

# Its argument is the list of tables, as JSON.
describe() {
  echo "{\"url\": \"jdbc:postgresql://$PGHOST:$PGPORT/bank?user=postgres\", \"tables\": $1}" \
    >"$work/bank.json"
}

# start_agent [NODE]
start_agent() {
  "$cenotaph" postgres agent "$work/bank.json" "$work/cluster/nodes/${1:-bank-0}/node.json" \
    >>"$work/agent.log" 2>&1 &
  agents+=($!)
  await_open
}

stop_agents() {
  for agent in "${agents[@]}"; do
    kill "$agent" 2>/dev/null || true
    wait "$agent" 2>/dev/null || true
  done
  agents=()
}

await_open() {
  for _ in $(seq 600); do
    [[ $(sql -c 'SELECT cenotaph.leased()') == t ]] && return
    sleep 0.1
  done
  echo "The database did not open. The agent said:" >&2
  tail "$work/agent.log" >&2
  return 1
}
