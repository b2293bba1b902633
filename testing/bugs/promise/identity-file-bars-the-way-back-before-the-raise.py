"""Before the raise, this release's `init --identity` writes a setting that 0.5.0 refuses, and backups carry it along.

Promise: until the version is raised the old release goes back (P124), and "After the raise, only an earlier backup leads back"
    (operations/upgrading.md).
Steps: a cluster of 0.5.0 is made with `init --identity`, and keeps its version. This release runs the same `init` and takes a backup, as the
    chart's cron job does after an upgrade with raiseVersion=false. 0.5.0 restores that. Then this release's `init` is run again on a machine's
    folder, as the manual says to change settings, and 0.5.0's agent is started there. In the control, the backup is taken by this release too,
    but from a folder that 0.5.0's `init` wrote.
Expected: the row, as in the control.
Got: every restored node ends with "there is no setting history.self_founding". So does the agent.
Cause (read): IdentityOptions.found adds the setting, InitCommand.update puts it into existing files, and a backup saves it. ClusterSetting.check
    of 0.5.0 refuses unknown names.
"""

import contextlib
import os
import subprocess

import psycopg
from harness import PORT, SCRATCH, Restored, _cleanups, attempt, release, until, verdict

OLD, NEW, HOSTS = release("24d312d2"), "./freshet", ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
secret, env = SCRATCH / "secret", {**os.environ, "FRESHET_MEMORY_MB": "1500"}
secret.mkdir()
(secret / "secret").write_text(os.urandom(32).hex())
(secret / "password").write_text("a long password")


def init(launcher, folder):
    words = [f"--dir={SCRATCH / folder}", f"--identity={secret}", "--sources=main", f"--port={PORT}", "--shards=1"]
    subprocess.run([launcher, "init", *words, "--machines=127.0.1.[1-3]", "--gateways=3"], check=True)
    return words[0]


def has_written():
    url = f"host={HOSTS[0]} port={PORT} user=freshet dbname=freshet connect_timeout=5"
    with contextlib.suppress(psycopg.Error), psycopg.connect(url, password="a long password", autocommit=True) as db:
        db.execute("CREATE TABLE IF NOT EXISTS main.t (id int PRIMARY KEY)")
        return db.execute("INSERT INTO main.t VALUES (1) ON CONFLICT DO NOTHING")


def stop():
    [agent.terminate() for agent in agents]
    [agent.wait() for agent in agents]


def restored_by_the_old(name):
    try:
        cluster = Restored("--from", str(SCRATCH / name), launcher=OLD, memory_mb=4000, name=f"{name}-restored")
    except RuntimeError as error:
        return str(error).splitlines()[0][-110:]
    rows = attempt(cluster.connect(), "TABLE main.t")
    cluster.down()
    return rows


agents = [
    subprocess.Popen([OLD, "agent", init(OLD, host), f"--machine={host}"], env=env, stdout=subprocess.DEVNULL)
    for host in HOSTS
]
_cleanups.append(stop)
assert until(has_written, 120), "the cluster didn't start"
subprocess.run([OLD, "versions", "--raise", init(OLD, "hook")], env=env, check=True)
for name, launcher in ("control", OLD), ("backup", NEW):
    subprocess.run([NEW, "backup", init(launcher, f"{name}-job"), f"--to={SCRATCH / name}"], env=env, check=True)
stop()
agents.append(
    agent := subprocess.Popen(
        [OLD, "agent", init(NEW, HOSTS[0]), f"--machine={HOSTS[0]}"], env=env, stdout=subprocess.DEVNULL
    )
)
has_ended = until(lambda: agent.poll() is not None, 10)
stop()
assert (control := restored_by_the_old("control")) == [(1,)], f"the control gave {control}"
got = restored_by_the_old("backup")
verdict(got == [(1,)] and not has_ended, f"0.5.0's agent {'ended' if has_ended else 'ran'}, and its restore gave {got}")
