# shellcheck shell=bash disable=SC2029,SC2154
# The Bash functions that installation.md and operations.md use. They run in the directory that
# contains site/, and need jq, root access through ssh, and the variables of hosts.sh.

export STRIPEFLOW_CONFIG=$PWD/site/client.toml

# usage: install_package HOST...
# Masks Debian's own etcd.service, which would run without authentication.
install_package() {
  local host
  for host in "$@"; do
    ssh "root@$host" 'systemctl mask etcd && cat > /root/stripeflow.deb &&
      apt-get install -y --allow-downgrades /root/stripeflow.deb' < "$package" || return
  done
}

# usage: send_files HOST FILE...
# Copies the files from site/ to /etc/stripeflow on HOST.
send_files() {
  tar -C site -c "${@:2}" | ssh "root@$1" 'mkdir -p /etc/stripeflow &&
    tar -C /etc/stripeflow -x && chown -R stripeflow: /etc/stripeflow'
}

# usage: enable_server ID
# Starts a new storage server, now and at each boot.
enable_server() {
  ssh "root@${server_hosts[$1]}" "
    install -d -o stripeflow -g stripeflow -m 700 /var/lib/stripeflow/server-$1 &&
    systemctl enable --now stripeflow-server@$1"
}

# usage: run_etcdctl HOST ARGUMENT...
run_etcdctl() {
  ssh "root@$1" etcdctl --endpoints https://localhost:7301 --cacert /etc/stripeflow/tls/ca.crt \
    --cert /etc/stripeflow/tls/etcd.crt --key /etc/stripeflow/tls/etcd.key "${@:2}"
}

# usage: remove_etcd_member|add_etcd_member HOST ID
# HOST runs another member. A change that times out may have been applied, so both check first, and
# can be repeated.
remove_etcd_member() {
  local members member_id
  members=$(run_etcdctl "$1" member list) || return
  member_id=$(awk -F ', ' -v name="etcd-$2" '$3 == name { print $1 }' <<< "$members")
  [[ -z $member_id ]] || run_etcdctl "$1" member remove "$member_id"
}

add_etcd_member() {
  local url=https://${meta_hosts[$2]}:7302
  [[ $(run_etcdctl "$1" member list) == *"$url"* ]] ||
    run_etcdctl "$1" member add "etcd-$2" --peer-urls "$url"
}

# usage: wait_until COMMAND...
# Repeats COMMAND until it succeeds. Fails after $wait_timeout seconds, by default 600.
wait_until() {
  local deadline=$((SECONDS + ${wait_timeout:-600}))
  until "$@"; do
    if ((SECONDS >= deadline)); then
      echo "$*: no success within wait_timeout=${wait_timeout:-600} s" >&2
      return 1
    fi
    sleep 1
  done
}

# usage: is_healthy [CONDITION]
# Succeeds if every server of server_hosts is healthy, and the status meets the jq CONDITION.
is_healthy() {
  local server_ids=("${!server_hosts[@]}") IFS=,
  [[ $(stripeflow cluster status --json | jq "(${1:-true}) and
    [${server_ids[*]}] - [.servers[] | select(.state == \"healthy\") | .id] == []") == true ]]
}

is_protected() { is_healthy '.is_protected or .redundancy == "none"'; }
wait_until_healthy() { wait_until is_healthy; }
wait_until_protected() { wait_until is_protected; }

# usage: control_metadata|control_servers|control_mounts start|stop
control_metadata() {
  local id
  for id in "${!meta_hosts[@]}"; do
    ssh "root@${meta_hosts[id]}" systemctl "$1" "stripeflow-etcd@$id" "stripeflow-meta@$id"
  done
}

control_servers() {
  local id
  for id in "${!server_hosts[@]}"; do
    ssh "root@${server_hosts[id]}" systemctl "$1" "stripeflow-server@$id"
  done
}

control_mounts() {
  local host
  for host in "${client_hosts[@]}"; do
    ssh "root@$host" systemctl "$1" stripeflow-mount@scratch
  done
}

stop_cluster() {
  control_mounts stop
  control_servers stop
  control_metadata stop
}

# A mount waits for the cluster by itself, so it need not follow a long repair.
start_cluster() {
  control_metadata start
  control_servers start
  control_mounts start
  wait_until_healthy
}
