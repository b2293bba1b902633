"""Agents keep the certificate that they started with. After a renewal by the manual, they are shut out of the cluster when the old one expires.

Promise: docs/operations/security.md: "After renewing them, run `freshet restart`." P63: "`apply` and `drain` return when the change is
complete", P251 and P372.
Steps: a cluster with agents, link_tls=on and the operator's own certificate, which has 100 s left. Renew it in place, and run
`freshet restart`. Let the old one expire. Then run `freshet restart` once more, as any fault of the links would do, and `apply --workers 3`.
The control starts the agents again, which leaves their nodes running, and runs the same `apply`.
Expected: the third worker starts.
Got: no agent can open a link, so none hears of the membership, and `apply` waits. Nor can they offer room for lost nodes, pass `/readyz`,
or have their nodes hand over. The agents' logs say nothing.
Cause (read): Agent makes one Admin for its life, and LinkEncryption reads the files once. `restart` restarts no agent.
"""

import contextlib
import datetime
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import PORT, SCRATCH, _cleanups, until, verdict

MINE = SCRATCH / "mine"
ENV = {**os.environ, "FRESHET_MEMORY_MB": "1500"}
DATA = "source,replica,controller,store,capture"
agents = {}


def freshet(*words, seconds=300):
    command = ["./freshet", *map(str, words), "--dir", MINE]
    return subprocess.run(command, env=ENV, capture_output=True, text=True, timeout=seconds)


def start(machine):
    folder = SCRATCH / machine
    if not folder.exists():
        folder.mkdir()
        shutil.copy(MINE / "cluster.json", folder)
    command = ["./freshet", "agent", "--dir", folder, "--machine", machine]
    agents[machine] = subprocess.Popen(command, env=ENV, stdout=subprocess.DEVNULL)


def end_agent(machine):
    """Its nodes run on."""
    agents[machine].kill()
    agents.pop(machine).wait()


def lose(machine):
    end_agent(machine)
    for file in (SCRATCH / machine).glob("run/*.pid"):
        with contextlib.suppress(OSError):
            pid = int(file.read_text())
            if str(SCRATCH / machine) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)


def nodes():
    return json.loads(freshet("status", "--json").stdout or '{"nodes": []}')["nodes"]


def all_ready():
    return (found := nodes()) and all(node["ready"] for node in found)


def restart_agents():
    for machine in list(agents):
        end_agent(machine)
        start(machine)


_cleanups.append(lambda: [lose(machine) for machine in list(agents)])
CERTS = SCRATCH / "certs"
CERTS.mkdir()
(CERTS / "index").touch()
(CERTS / "ca.cnf").write_text(
    "[ca]\ndefault_ca=own\n[own]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\n"
    "policy=any\nx509_extensions=node\n[any]\ncommonName=supplied\n"
    "[node]\nsubjectAltName=IP:127.0.0.1,IP:127.0.0.2,IP:127.0.0.3\nextendedKeyUsage=serverAuth,clientAuth\n"
)


def openssl(words):
    subprocess.run(["openssl", *words.split()], cwd=CERTS, check=True, capture_output=True)


def issue(seconds):
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
    openssl(
        f"ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in tls.csr -out new.crt -enddate {end:%y%m%d%H%M%SZ}"
    )
    (CERTS / "new.crt").replace(CERTS / "tls.crt")
    return end.timestamp()


NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
openssl(f"req -x509 {NEW_KEY} -keyout ca.key -out ca.crt -subj /CN=authority -days 2")
openssl(f"req {NEW_KEY} -keyout tls.key -out tls.csr -subj /CN=machine")
expiry = issue(100)
options = f"--machines 127.0.0.[1-3] --port {PORT} --shards 1 --workers 2 --set java_options=-Xmx160m --set link_tls=on"
options += f" --set tls.ca={CERTS}/ca.crt --set tls.certificate={CERTS}/tls.crt --set tls.key={CERTS}/tls.key"
freshet("init", *options.split(), "--sources", "").check_returncode()
for number in 1, 2, 3:
    start(f"127.0.0.{number}")
assert until(all_ready, 80), "the cluster did not start"
issue(86400)
freshet("restart").check_returncode()
time.sleep(max(0, expiry + 2 - time.time()))
freshet("restart").check_returncode()


def grows(seconds):
    try:
        return freshet("apply", "--workers", 3, seconds=seconds).returncode == 0
    except subprocess.TimeoutExpired:
        return False


if grows(60):
    verdict(True, "the worker started")
restart_agents()
assert grows(120), "the control failed"
verdict(False, "apply waited 60 s for a worker that no agent started, and ended once the agents had restarted")
