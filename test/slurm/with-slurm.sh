#!/bin/sh
# Runs a command beside a Slurm of one node with 8 cores, in namespaces that have only loopback and end with the command.
# Needs root, and Debian's slurmctld, slurmd, slurm-client and iproute2.
set -eu
if [ $$ != 1 ]; then
	SLURM_STATE=$(mktemp -d)
	export SLURM_STATE SLURM_CONF="$SLURM_STATE/slurm.conf"
	trap 'rm -rf "$SLURM_STATE"' EXIT
	unshare --net --pid --uts --fork --kill-child --mount-proc "$0" "$@"
	exit
fi
hostname localhost
ip link set lo up
ip address add 127.0.0.2/8 dev lo # With 127.0.0.1 alone, the C library tells Slurm that there is no IPv4.
chmod 755 "$SLURM_STATE"
cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
JobAcctGatherType=jobacct_gather/linux
JobAcctGatherParams=OverMemoryKill
JobAcctGatherFrequency=1
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
DefMemPerCPU=1024
StateSaveLocation=$SLURM_STATE/state
SlurmdSpoolDir=$SLURM_STATE/spool
SlurmctldPidFile=$SLURM_STATE/slurmctld.pid
SlurmdPidFile=$SLURM_STATE/slurmd.pid
NodeName=localhost NodeAddr=127.0.0.1 CPUs=8 RealMemory=65536
PartitionName=all Nodes=ALL Default=YES
END
slurmctld -D >>"$SLURM_STATE/log" 2>&1 &
slurmd -D >>"$SLURM_STATE/log" 2>&1 &
timeout 60 srun --quiet true || { cat "$SLURM_STATE/log"; exit 1; }
"$@" &
wait $! # As the first process, this shell reaps the orphans meanwhile.
