"""A step starts a process in a session of its own, and then the step's parent, which adopts orphans, is killed.
That process should end with the job. It lives on: nothing links it to the job any more.
"""
from _tables import *

# The process ends when this script closes the connection.
listener = socket.socket(socket.AF_UNIX)
listener.bind(str(TMP / "s"))
listener.listen()
must(run(program(f'''# lockstep-input:
import os, signal, socket, subprocess
def step(r):
    try:
        os.mkdir("{TMP}/once")
    except FileExistsError:
        return
    line = socket.socket(socket.AF_UNIX)
    line.connect("{TMP}/s")
    subprocess.Popen(["cat"], stdin=line, stdout=line, stderr=line, start_new_session=True)
    os.kill(os.getppid(), signal.SIGKILL)
''')))
listener.settimeout(60)
line, _ = listener.accept()
line.settimeout(60)
try:
    line.send(b"?")
    alive = line.recv(1) == b"?"
except ConnectionError:
    alive = False
bug("the step's process still answers after the job") if alive else held()
