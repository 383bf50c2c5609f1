#!/usr/bin/env bash
# Spark in standalone mode, or Daft on Ray, across machines. RIVAL is spark or daft.
#
#   rival.sh start RIVAL DIR SELF LEADER BUNDLE   on every machine: unpack BUNDLE into DIR, and start the daemon
#   rival.sh join  RIVAL DIR ARGUMENT...          on the leader: time one join or query; --help lists the arguments
#   rival.sh stop  RIVAL DIR                      on every machine
#
# SELF and LEADER are names or addresses. The leader schedules, and the others work with all their cores.
# DIR also holds the logs and shuffle files. Keep its path short, because Ray puts Unix sockets there.
# start and join both need AWS_ENDPOINT_URL_S3, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Every machine
# uses the leader's endpoint, so http://127.0.0.1:8333 gives each its own gateway.
# No port asks for a credential, and whoever reaches one can run code: use a private network.
# Needs Python 3 and zstd, and for Spark Java 17 or later.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
spark_port=7077 ray_port=6379

address_of() { getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }'; }

# A daemon leads a process group of its own, so that stop also ends its children.
serve() {
	setsid "$@" >>daemon.log 2>&1 </dev/null &
	echo $! >daemon.pid
}

await_leader() {
	for _ in $(seq 600); do
		if (: <"/dev/tcp/$leader/$1") 2>/dev/null; then return; fi
		sleep 0.2
	done
	echo "nothing listens on $leader:$1; see daemon.log there" >&2
	return 1
}

spark_environment() {
	export SPARK_HOME=$dir/bundle/pyspark SPARK_LOCAL_IP=$self SPARK_LOCAL_HOSTNAME=$self SPARK_LOCAL_DIRS=$dir/shuffle
	export MASTER=spark://$leader:$spark_port
}

spark_start() {
	local run=$SPARK_HOME/bin/spark-class
	if [[ $self == "$leader" ]]; then
		serve "$run" org.apache.spark.deploy.master.Master --host "$self" --port $spark_port --webui-port 7080
		await_leader $spark_port
	else
		await_leader $spark_port
		serve "$run" org.apache.spark.deploy.worker.Worker --host "$self" --port 7078 --webui-port 7081 \
			--work-dir "$dir/executors" "$MASTER"
	fi
}

daft_environment() {
	export RAY_ADDRESS=$leader:$ray_port SELF=$self SHUFFLE_DIR=$dir/shuffle
	export RAY_USAGE_STATS_ENABLED=0 DO_NOT_TRACK=1 DAFT_PROGRESS_BAR=0
}

daft_start() {
	local ray=(python3 -m ray.scripts.scripts start --block --node-ip-address "$self"
		--node-manager-port 6380 --object-manager-port 6381 --runtime-env-agent-port 6382
		--dashboard-agent-grpc-port 6383 --dashboard-agent-listen-port 6384 --metrics-export-port 6385
		--min-worker-port 6400 --max-worker-port 6999)
	if [[ $self == "$leader" ]]; then
		serve "${ray[@]}" --head --port $ray_port --num-cpus 0 --include-dashboard false --temp-dir "$dir/ray"
		await_leader 6380
	else
		await_leader 6380
		serve "${ray[@]}" --address "$RAY_ADDRESS" --num-cpus "$(nproc)"
	fi
}

environment() {
	read -r self leader <addresses
	export PYTHONPATH=$dir/bundle
	"${rival}_environment"
}

start() {
	stop
	rm -rf bundle
	mkdir -p bundle shuffle
	tar -C bundle --zstd -xf "$(cd "$OLDPWD" && realpath "$3")"
	echo "$(address_of "$1") $(address_of "$2")" >addresses
	environment
	"${rival}_start"
}

join() {
	environment
	exec python3 "$here/${rival}_job.py" "$@"
}

stop() {
	[[ -e daemon.pid ]] || return 0
	local group=-$(<daemon.pid)
	kill -- "$group" 2>/dev/null || true
	for _ in $(seq 100); do
		kill -0 -- "$group" 2>/dev/null || break
		sleep 0.1
	done
	kill -KILL -- "$group" 2>/dev/null || true
	rm -rf daemon.pid shuffle
}

if [[ $# -lt 3 || ! $1:$2 =~ ^(start|join|stop):(spark|daft)$ ]]; then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2
fi
rival=$2 dir=$(realpath -m "$3")
mkdir -p "$dir"
cd "$dir"
"$1" "${@:4}"
