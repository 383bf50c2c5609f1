#!/usr/bin/env bash
# A SeaweedFS store across machines, with an S3 gateway on port 8333 of each.
#
#   seaweed.sh start SELF DIR     on every machine: SELF is its address, DIR holds its data and logs
#   seaweed.sh bucket NAME HOST...   on one machine: make a bucket, spread evenly over the hosts
#   seaweed.sh drop NAME          on one machine: remove a bucket; its disk space comes back, but do not use its name again
#
# SEAWEED_LEADERS names the machines that keep the metadata, separated by commas.
#   One machine:  one copy of everything, never synced. For timing.
#   Three:        two copies of the data and three of the metadata (in etcd), all synced.
# Gateways ask a leader where bytes go and move them to and from the other machines
# themselves. They accept AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The other ports
# (2379-2380, 8080-8081, 8888-8889, 9333-9334) ask for no credential: use a private network.
# Needs curl and weed (make seaweedfs) on the PATH, and for three leaders etcd.
set -euo pipefail

IFS=, read -ra leaders <<<"${SEAWEED_LEADERS:?name one or three machines}"
# With three leaders, what was stored survived cutting the power of all machines. One is used for timing, since a machine
# then wrote 125 to 271 MB/s, and with three 85 to 125. Name three to test faults of the store. See
# journal/distributed-store.md.
replicated=$((${#leaders[@]} > 1))

# each FORMAT prints FORMAT for every leader, with % for its address.
each() {
	local leader list=
	for leader in "${leaders[@]}"; do list+=,${1//%/$leader}; done
	echo "${list#,}"
}
masters=$(each %:9333.9334)
# There is only ever one filer, because that is where create-once is decided: several
# share the keys out with no consensus. With etcd it keeps nothing, so it can be replaced.
filer=${leaders[0]}:8888.8889

await() {
	for _ in $(seq 600); do
		if (: <"/dev/tcp/$1/$2") 2>/dev/null; then return; fi
		sleep 0.2
	done
	echo "nothing listens on $1:$2; see the logs there" >&2
	return 1
}

web() { curl -sS --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null "$1"; }

serve() {
	local role=$1
	shift
	weed -logtostderr "$role" "$@" >>"$role.log" 2>&1 </dev/null &
	echo $! >"$role.pid"
}

start_leader() {
	local self=$1 peers=none copies=000
	if ((replicated)); then
		peers=$masters copies=001
		etcd --name "$self" --data-dir etcd --initial-cluster "$(each %=http://%:2380)" \
			--listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$self:2380" \
			--listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$self:2379" \
			--auto-compaction-retention 1 >>etcd.log 2>&1 </dev/null &
		echo $! >etcd.pid
		printf '[etcd]\nenabled = true\nservers = "%s"\ntimeout = "30s"\n' "$(each %:2379)" >filer.toml
	fi
	serve master -ip="$self" -ip.bind=0.0.0.0 -port=9333 -port.grpc=9334 -mdir=master -peers="$peers" \
		-defaultReplication=$copies -electionTimeout=2s -telemetry=false
	[[ $self == "${leaders[0]}" ]] || return 0
	if ((replicated)); then
		web "http://$self:2379/health"
	fi
	serve filer -ip="$self" -ip.bind=0.0.0.0 -port=8888 -port.grpc=8889 -master="$masters" -defaultStoreDir=filer
}

start() {
	local self=$1
	mkdir -p "$2"/{master,filer,volume}
	cd "$2"
	if [[ ,$SEAWEED_LEADERS, == *,$self,* ]]; then start_leader "$self"; fi
	serve volume -ip="$self" -ip.bind=0.0.0.0 -port=8080 -port.grpc=8081 -master="$masters" \
		-dir=volume -max=100 -preStopSeconds=0
	await "${leaders[0]}" 8889
	# Without a limit, a gateway beside 16 workers grew to 8 GB and was killed.
	GOMEMLIMIT=4GiB serve s3 -ip="$self" -ip.bind=0.0.0.0 -port=8333 -port.grpc=8334 -filer="$filer" \
		-port.iceberg=0 -port.lance=0 -iam=false -autoCreateBucket=false
	await 127.0.0.1 8333
}

admin() { weed shell -master="$masters" -filer="$filer"; }

# Left alone, SeaweedFS would put a new bucket on seven volumes, and so on seven machines.
bucket() {
	local name=$1 host
	shift
	{
		echo "s3.bucket.create -name $name"
		if ((replicated)); then echo "fs.configure -locationPrefix=/buckets/$name/ -fsync -apply"; fi
	} | admin >/dev/null
	for host; do
		web "http://${leaders[0]}:9333/vol/grow?collection=$name&dataNode=$host:8080&count=2"
	done
}

drop() { printf 'lock\ns3.bucket.delete -name %s\nunlock\n' "$1" | admin; }

case ${1-} in
start | bucket | drop) "$@" ;;
*) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
