# A guard ends its process group when its input closes, which happens also if the submitter is killed.
# SIGTERM comes first, so that the user's command can take its job out of the queue.
#
# The first line of its input is the command's pid. A second says that the submitter lives, and signals
# those of the command's processes that have left the group. Otherwise that falls to the guard.
trap '' TERM HUP

# look sets group and began for a process. A stranger that has got its number began at another time.
look() {
	read -r stat <"/proc/$1/stat" || return
	set -- ${stat##*) }
	group=$3 began=${20}
}

# is_same takes PID:BEGAN.
is_same() { look "${1%:*}" && [ "$began" = "${1#*:}" ]; }

find_strays() {
	look "$1" || return
	[ "$group" = $$ ] || strays="$strays $1:$began"
	for child in $(cat "/proc/$1"/task/*/children); do
		find_strays "$child"
	done
}

send() {
	for stray in $strays; do
		is_same "$stray" && kill -s "$1" "${stray%:*}"
	done
	kill -s "$1" 0
}

command= strays=
read -r pid && look "$pid" && command=$pid:$began
read -r _ || { is_same "$command" && find_strays "$pid"; }
send TERM
send CONT
sleep 5 # endGrace
send KILL
