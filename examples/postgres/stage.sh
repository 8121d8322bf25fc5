# Sourced by run and bench: a throw-away PostgreSQL server and cluster, removed again at exit.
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
agent=
mkdir "$work/server"
as=()
if ((EUID == 0)); then # PostgreSQL does not run as root.
  as=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
  chmod o+x "$work"
  chown nobody "$work/server"
fi

server() { (cd "$work/server" && "${as[@]}" "$programs/$1" "${@:2}" >/dev/null); }
sql() { "$programs/psql" -XqAt -v ON_ERROR_STOP=1 -v VERBOSITY=verbose "$@"; }

clean_up() {
  [[ -z $agent ]] || stop_agent
  [[ ! -f $work/cluster/cluster.json ]] || "$cenotaph" down --dir "$work/cluster" >/dev/null
  [[ ! -f $work/server/data/postmaster.pid ]] || server pg_ctl -D data -m immediate stop
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# Its arguments are lines for postgresql.conf.
start_server() {
  server initdb -D data -U postgres -A trust -E UTF8 --locale=C -N
  printf '%s\n' "listen_addresses = '127.0.0.1'" "unix_socket_directories = ''" "$@" \
    >>"$work/server/data/postgresql.conf"
  server pg_ctl -D data -l log start
  server createdb bank
  server createuser app
}

start_cluster() {
  echo '{"stores": [{"name": "bank", "kind": "external"}]}' >"$work/topology.json"
  "$cenotaph" up --dir "$work/cluster" --topology "$work/topology.json" --base-port $((PGPORT + 1))
}

# Its argument is the list of tables, as JSON.
describe() {
  echo "{\"url\": \"jdbc:postgresql://$PGHOST:$PGPORT/bank?user=postgres\", \"tables\": $1}" \
    >"$work/bank.json"
}

start_agent() {
  "$cenotaph" postgres agent "$work/bank.json" "$work/cluster/nodes/bank-0/node.json" \
    >>"$work/agent.log" 2>&1 &
  agent=$!
  await_open
}

stop_agent() {
  kill "$agent" 2>/dev/null || true
  wait "$agent" || true
  agent=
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
