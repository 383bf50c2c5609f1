#!/bin/sh
# Runs a program once a night, and replaces the last night's output. In a crontab:
#
#     0 2 * * * cd /srv/cohort && ./nightly.sh alleles.py data counts
#
# The run id is the night's date, and is taken once, so a try after midnight is still the same run. Each try resumes
# from the last saved round. The next night has another id, so it begins anew even if this one never finished.
program=$1 data=$2 out=$3 night=${NIGHT:-$(date +%F)}

for pause in 0 ${PAUSES:-60 600}; do
	sleep "$pause"
	lockstep run "$program" --args "$data" --out "$out" --overwrite --run-id "$night" --workers "${WORKERS:-8}"
	status=$?
	[ $status = 1 ] || break # 0 is success, and 2 a refusal that another try would only repeat.
done
exit $status
