"""A program writes the version of the system's zlib, which is then upgraded in a mount namespace. That needs root.
Its command should be refused, as for any other library. It reports the old answer: zlib, like libm, is on the list PLATFORM in _used.py.
"""
from _tables import *

private_mounts()
zlib = ctypes.CDLL("libz.so.1")
zlib.zlibVersion.restype = ctypes.c_char_p
old = zlib.zlibVersion()
new = old[:-1] + b"x"
installed = next(Path(word) for word in Path("/proc/self/maps").read_text().split() if "/libz.so" in word)
path = program("""# lockstep-input:
import ctypes
version = ctypes.CDLL("libz.so.1").zlibVersion
version.restype = ctypes.c_char_p
def step(r): r.write({"v": [version()]})
""")
answer = lambda: sql(f"FROM '{TMP}/out/*.parquet'")[0][0]
must(run(path))
(TMP / "upgraded").write_bytes(installed.read_bytes().replace(b"\0" + old + b"\0", b"\0" + new + b"\0"))
subprocess.run(["mount", "--bind", TMP / "upgraded", installed], check=True)
is_stale = run(path).returncode == 0 and answer() == old
must(run(path, "--overwrite"))
if answer() != new:
    cannot("the upgrade does not change the answer")
bug(f"status 0 and {old}, where a new run gives {new}") if is_stale else held()
