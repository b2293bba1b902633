"""A real Kubernetes control plane on the loopback address: etcd, the API server and the controllers. It has no nodes."""

import json
import os
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

SERVER, TOKEN = "https://127.0.0.1:6443", "trial"
CONTROLLERS = "statefulset,job,cronjob,garbagecollector,serviceaccount,disruption,pvc-protection"


class ControlPlane:
    def __init__(self, folder: Path):
        self.folder = folder
        folder.mkdir()
        (folder / "tokens").write_text(f"{TOKEN},admin,admin,system:masters\n")
        subprocess.run(["openssl", "genrsa", "-out", folder / "key", "2048"], check=True, capture_output=True)
        authority = folder / "certs/apiserver.crt"
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "c", "cluster": {"server": SERVER, "certificate-authority": str(authority)}}],
            "users": [{"name": "u", "user": {"token": TOKEN}}],
            "contexts": [{"name": "x", "context": {"cluster": "c", "user": "u"}}],
            "current-context": "x",
        }
        (folder / "config").write_text(json.dumps(config))
        (folder / "config").chmod(0o600)
        os.environ.update(KUBECONFIG=str(folder / "config"), KUBECACHEDIR=str(folder / "cache"))
        os.environ.update({f"HELM_{kind}_HOME": str(folder / "helm") for kind in ("CACHE", "CONFIG", "DATA")})
        self.start("etcd", f"--data-dir={folder}/data", "--unsafe-no-fsync")
        self.start(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1",
            "--advertise-address=10.7.0.1",
            "--service-cluster-ip-range=10.8.0.0/24",
            f"--cert-dir={folder}/certs",
            f"--token-auth-file={folder}/tokens",
            "--service-account-issuer=trial",
            f"--service-account-key-file={folder}/key",
            f"--service-account-signing-key-file={folder}/key",
        )
        wait_for("the API server", lambda: self.is_up(authority))
        self.start(
            "kube-controller-manager",
            f"--kubeconfig={folder}/config",
            f"--controllers={CONTROLLERS}",
            "--leader-elect=false",
            "--secure-port=0",
        )
        wait_for("a service account", lambda: self.items("serviceaccounts"))
        # The API server then refuses a pod that could run as root, or gain a privilege.
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.call("PATCH", "", {"metadata": {"labels": labels}})

    def start(self, program: str, *arguments: str) -> None:
        with open(self.folder / f"{program}.log", "w") as log:
            subprocess.Popen([program, *arguments], stdout=log, stderr=log)

    def is_up(self, authority: Path) -> bool:
        try:
            self.tls = ssl.create_default_context(cafile=authority)
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
            return self.call("GET", "") is not None
        except OSError:
            return False

    def call(self, method: str, path: str, body: dict | None = None) -> dict | None:
        """On the default namespace. None if the object is not there, or has been replaced."""
        kind = "merge-patch+json" if method == "PATCH" else "json"
        request = urllib.request.Request(
            f"{SERVER}/api/v1/namespaces/default/{path}".rstrip("/"),
            json.dumps(body).encode() if body else None,
            {"Authorization": f"Bearer {TOKEN}", "Content-Type": f"application/{kind}"},
            method=method,
        )
        try:
            with urllib.request.urlopen(request, context=self.tls) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            if error.code in (404, 409):
                return None
            raise OSError(f"{method} {path}: {error.read().decode()}") from error

    def items(self, kind: str) -> list[dict]:
        return (self.call("GET", kind) or {}).get("items", [])


def wait_for(what: str, condition, seconds: float = 600):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return found
