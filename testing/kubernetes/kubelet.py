"""Runs the API server's pods with no container engine: their own commands, environment, volumes, user and probes, in namespaces.

A folder with a release stands for the image. Nothing limits a pod's memory or cores, and nothing looks at zones.
"""

import base64
import contextlib
import os
import re
import shlex
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

from control import ControlPlane
from network import Network

# The folders that a container has of its own. The rest of the machine's files are there too, and read-only.
OWN_FOLDERS = ("/opt", "/var/lib", "/run", "/tmp")
MEBIBYTES = {"Mi": 1, "Gi": 1024}


class Kubelet:
    def __init__(self, api: ControlPlane, network: Network, folder: Path, release: Path):
        self.api, self.network, self.folder, self.release = api, network, folder, release
        self.pods: dict[str, Pod] = {}
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        while True:
            listed = {pod["metadata"]["uid"]: pod for pod in self.api.items("pods")}
            for uid, pod in listed.items():
                if uid not in self.pods:
                    self.pods = {**self.pods, uid: Pod(self, pod)}
            for uid, pod in self.pods.items():
                if uid not in listed or "deletionTimestamp" in listed[uid]["metadata"]:
                    pod.deleted.set()
            time.sleep(0.3)

    def ready(self, prefix: str) -> list["Pod"]:
        """Those that a service would lead to."""
        return [p for p in self.pods.values() if p.name.startswith(prefix) and p.is_ready and not p.deleted.is_set()]

    def claimed(self, claim: str) -> Path | None:
        found = self.api.call("GET", f"persistentvolumeclaims/{claim}")
        return found and self.folder / "volumes" / found["metadata"]["uid"]


class Pod:
    def __init__(self, kubelet: Kubelet, pod: dict):
        self.kubelet, self.api, self.spec = kubelet, kubelet.api, pod["spec"]
        self.name, self.uid = pod["metadata"]["name"], pod["metadata"]["uid"]
        self.folder = kubelet.folder / "pods" / f"{self.name}-{self.uid[:8]}"
        self.folder.mkdir(parents=True)
        self.deleted, self.is_ready, self.grace = threading.Event(), False, self.spec["terminationGracePeriodSeconds"]
        threading.Thread(target=self.live, daemon=True).start()

    def live(self) -> None:
        binding = {"metadata": {"name": self.name}, "target": {"kind": "Node", "name": "trial"}}
        self.api.call("POST", f"pods/{self.name}/binding", binding)
        self.sandbox, self.address = self.kubelet.network.attach()
        host = f"{self.name}.{self.spec.get('subdomain')}.default.svc.cluster.local"
        self.kubelet.network.names[host] = self.address
        (self.folder / "hosts").write_text(f"127.0.0.1 localhost\n{self.address} {host} {self.name}\n")
        self.volumes = {volume["name"]: self.prepare(volume) for volume in self.spec["volumes"]}
        for container in self.spec["initContainers"]:
            self.run(container, until_it_succeeds=True)
        (main,) = self.spec["containers"]
        self.report("Running")
        self.run(main, until_it_succeeds=self.spec["restartPolicy"] != "Always")
        del self.kubelet.network.names[host]
        self.sandbox.kill()
        self.sandbox.wait()
        self.is_ready = False
        self.report("Succeeded")
        self.deleted.wait()
        self.api.call("DELETE", f"pods/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})

    def prepare(self, volume: dict) -> Path:
        folder = self.folder / "volumes" / volume["name"]
        if claim := volume.get("persistentVolumeClaim"):
            while not (folder := self.kubelet.claimed(claim["claimName"])):
                time.sleep(0.3)
        folder.mkdir(parents=True, exist_ok=True)
        files = {}
        for source in volume.get("projected", {}).get("sources", []):
            found = self.secret(source["secret"]["name"])
            files |= {item["path"]: found[item["key"]] for item in source["secret"].get("items", [])} or found
        for name, content in files.items():
            (folder / name).write_text(content)
            (folder / name).chmod(volume["projected"]["defaultMode"])
        for path in folder, *(folder / name for name in files):
            os.chown(path, 0, self.spec["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        return folder

    def secret(self, name: str) -> dict[str, str]:
        return {
            key: base64.b64decode(text).decode()
            for key, text in self.api.call("GET", f"secrets/{name}")["data"].items()
        }

    def run(self, container: dict, until_it_succeeds: bool) -> None:
        while not self.deleted.is_set():
            process = self.start(container)
            failures = 0
            while process.poll() is None and not self.deleted.is_set():
                if probe := container.get("readinessProbe"):
                    failures = 0 if self.passes(container, probe) else failures + 1
                    is_ready = failures == 0 or (self.is_ready and failures < probe["failureThreshold"])
                    if is_ready != self.is_ready:
                        self.is_ready = is_ready
                        self.report("Running")
                self.deleted.wait(probe["periodSeconds"] if probe else 0.2)
            self.stop(process)
            if until_it_succeeds and process.returncode == 0:
                return
            self.is_ready = False
            self.report("Running")
            self.deleted.wait(3)

    def stop(self, process: subprocess.Popen) -> None:
        if process.poll() is None:
            self.note("is told to stop" if self.grace else "is killed")
        with contextlib.suppress(OSError, ValueError, subprocess.TimeoutExpired):
            first = int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())
            os.kill(first, signal.SIGTERM if self.grace else signal.SIGKILL)
            process.wait(self.grace or None)
        process.kill()
        process.wait()

    def passes(self, container: dict, probe: dict) -> bool:
        (port,) = (each["containerPort"] for each in container["ports"] if each["name"] == probe["httpGet"]["port"])
        try:
            url = f"http://{self.address}:{port}{probe['httpGet']['path']}"
            with urllib.request.urlopen(url, timeout=probe["timeoutSeconds"]):
                return True
        except OSError:
            return False

    def note(self, news: str) -> None:
        with open(self.kubelet.folder / "timeline.log", "a") as log:
            print(f"{datetime.now(UTC):%H:%M:%S.%f}"[:-4], self.name, news, file=log)

    def report(self, phase: str) -> None:
        self.note("is ready" if self.is_ready else f"is {phase.lower()} at {self.address}, and not ready")
        now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        ready = {"type": "Ready", "status": str(self.is_ready), "lastTransitionTime": now}
        status = {"phase": phase, "podIP": self.address, "conditions": [ready]}
        self.api.call("PATCH", f"pods/{self.name}/status", {"metadata": {"uid": self.uid}, "status": status})

    def environment(self, container: dict) -> dict[str, str]:
        found = {"JAVA_HOME": "/opt/java", "PATH": "/opt/java/bin:/usr/bin:/bin"}
        for source in container.get("envFrom", []):
            found |= self.secret(source["secretRef"]["name"])
        for variable in container.get("env", []):
            match variable["valueFrom"]:
                case {"fieldRef": {"fieldPath": "metadata.name"}}:
                    found[variable["name"]] = self.name
                case {"resourceFieldRef": {"resource": "limits.memory", "divisor": "1Mi"}}:
                    limit = container["resources"]["limits"]["memory"]
                    found[variable["name"]] = str(int(limit[:-2]) * MEBIBYTES[limit[-2:]])
                case other:
                    raise NotImplementedError(other)
        return found

    def start(self, container: dict) -> subprocess.Popen:
        root = self.folder / "root"
        shutil.rmtree(root, ignore_errors=True)
        mounts = [(self.kubelet.release, "/opt/freshet", True), (os.environ["JAVA_HOME"], "/opt/java", True)]
        mounts += [(self.volumes[m["name"]], m["mountPath"], m.get("readOnly")) for m in container["volumeMounts"]]
        steps = [["hostname", self.name], ["mount", "--bind", self.folder / "hosts", "/etc/hosts"]]
        for source, target, is_read_only in mounts:
            Path(f"{root}{target}").mkdir(parents=True)
            steps.append(["mount", "--bind", *(["-o", "ro"] if is_read_only else []), source, f"{root}{target}"])
        steps += [["mount", "--rbind", f"{root}{own}", own] for own in OWN_FOLDERS]
        steps.append(["mount", "-o", "remount,bind,ro", "/"])
        variables, user = self.environment(container), self.spec["securityContext"]
        words = [re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], word) for word in container["args"]]
        unprivileged = [
            "setpriv",
            f"--reuid={user['runAsUser']}",
            f"--regid={user['runAsGroup']}",
            "--clear-groups",
            "--no-new-privs",
        ]
        steps.append(
            [
                "exec",
                *unprivileged,
                "env",
                "-i",
                "-C",
                "/",
                *map("=".join, variables.items()),
                *container["command"],
                *words,
            ]
        )
        script = "\n".join(shlex.join(map(str, step)) for step in steps)
        inside = [
            "nsenter",
            f"--net=/proc/{self.sandbox.pid}/ns/net",
            "unshare",
            "--mount",
            "--uts",
            "--pid",
            "--kill-child",
            "--mount-proc",
        ]
        with open(self.folder / f"{container['name']}.log", "a") as log:
            return subprocess.Popen([*inside, "sh", "-ec", script], stdout=log, stderr=log)
