# An overwrite replaced a restored volume

An `--overwrite` that was still starting replaced the output on a volume that had been mounted in its location's place.

**Found by.** An independent test of [the last fix](held-up-overwrite-still-replaces-later-work.md). Release 08eb69c1 has the bug too.

**Cause.** A directory was known by its inode alone, and all roots of one kind of file system have the same one.

**Fix.** The command and the Python client also note the device.

**What was weighed.** Each machine has its own number for a shared device, so a coordinator elsewhere would refuse every overwrite. The device is therefore compared only under the same host name.

**Cost.** A volume that is mounted anew while a command starts can refuse that command once.

**Test.** `TestTheRootsOfTwoVolumesAreTwoDirectories`.
