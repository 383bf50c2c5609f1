#!/bin/sh
# A --launcher for a site that allows only batch jobs. Unlike sbatch alone, it takes its job out of the queue when it ends.
# Ask for cores, memory and time in the SBATCH line. Any scheduler that can submit and cancel needs no more than this.
trap 'scancel --quiet "${job%;*}" 2>/dev/null; exit' TERM
trap '' PIPE # If lockstep has been killed, the shell's own "Terminated" would end it first.
job=$(
	trap '' TERM # or a job could be submitted whose number we never learn
	sbatch --parsable --output=/dev/null /dev/stdin "$@" <<'END'
#!/bin/sh
#SBATCH --cpus-per-task=2 --mem=8G --time=61 --no-requeue
exec "$@"
END
) || exit
while [ -n "$(squeue --noheader --jobs "${job%;*}")" ]; do sleep 30; done
