"""A program that runs a command and has the string RUN_ID is not resumed if its launcher sets that anew, though 08eb69c1 resumes it."""
from case import *

os.chdir(TMP)
os.mkdir("home")


def fail_and_resume(column):
    Path(f"home/{column}.py").write_text(f"""# lockstep-input:
import subprocess
def step(r):
    subprocess.run(['true'] if r.number == 1 else ['test', '-e', '{TMP}/healed-{column}'], check=True)
    r.write({{'{column}': [1]}})
    return r.number == 1
""")
    for submission in 1, 2:
        Path("session").write_text(f"export RUN_ID={submission}")
        done = lockstep("run", f"home/{column}.py", "--out", TMP / column, "--workers", 2, "--launcher", ". ./session; exec", "--advertise", "127.0.0.1")
        if submission == 1 and "CalledProcessError" not in done.stderr:
            cannot(done.said)
        Path(f"healed-{column}").touch()
    return done


if (control := fail_and_resume("RUN_NO")).returncode:
    cannot(control.said)
if (done := fail_and_resume("RUN_ID")).returncode:
    bug(f"status {done.returncode}: {done.said}")
held()
