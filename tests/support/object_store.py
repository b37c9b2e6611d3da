"""A real S3 server on loopback: SeaweedFS, whose program `weed` must be on PATH."""

import contextlib
import json
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from tests.support.command import Process, wait_until
from tests.support.ports import reserve_port

BUCKET = "models"
ACCESS_KEYS, SECRET_KEY = ("test-access-key", "next-access-key"), "test-secret-key"
_SERVICES = ("master", "volume", "filer", "s3")
_PORT_OPTIONS = [f"{name}.port{suffix}" for name in _SERVICES for suffix in ("", ".grpc")] + ["s3.port.https"]


class ObjectStore:
    """Has one bucket, which anyone may read. `environment` leads `shardfold` to it over HTTPS."""

    def __init__(self, directory: Path):
        certificate_path, key_path, config_path = (
            directory / name for name in ("cert.pem", "key.pem", "s3.json")
        )
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store"]
        command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
        subprocess.run(
            [*command, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True
        )
        credentials = [{"accessKey": key, "secretKey": SECRET_KEY} for key in ACCESS_KEYS]
        identities = [
            {"name": "operator", "credentials": credentials, "actions": ["Read", "Write", "List"]},
            {"name": "anonymous", "actions": ["Read", "List"]},
        ]
        config_path.write_text(json.dumps({"identities": identities}))
        self._reservations = contextlib.ExitStack()
        self._ports = {name: self._reservations.enter_context(reserve_port()) for name in _PORT_OPTIONS}
        options = {
            **self._ports,
            "dir": directory,
            "ip": "127.0.0.1",
            "master.peers": "none",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 32,
            "volume.minFreeSpace": "100MiB",
            "s3.port.iceberg": 0,
            "s3.config": config_path,
            "s3.cert.file": certificate_path,
            "s3.key.file": key_path,
        }
        self.process = Process(
            [
                "weed",
                "-logtostderr",
                "server",
                "-s3",
                *(f"-{name}={value}" for name, value in options.items()),
            ]
        )
        self.http_endpoint = f"http://127.0.0.1:{self._ports['s3.port']}"
        self.environment = {
            "AWS_ENDPOINT_URL_S3": f"https://127.0.0.1:{self._ports['s3.port.https']}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEYS[0],
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": "us-east-1",
            "SSL_CERT_FILE": str(certificate_path),
        }

    def create_bucket(self) -> None:
        """Also waits until the server can store an object."""
        content = b"This object is not a model."
        wait_until(
            lambda: self.write_object("notes.txt", content) or not self.process.is_running(), "object store"
        )
        assert self.process.is_running(), self.process.wait_for_exit()
        wait_until(lambda: self.read_object("notes.txt"), "S3 gateway")

    def write_object(self, key: str, content: bytes) -> bytes | None:
        url = f"http://127.0.0.1:{self._ports['filer.port']}/buckets/{BUCKET}/{key}"
        request = urllib.request.Request(url, content, method="PUT")
        request.add_header("Content-Type", "text/plain")
        return _send_request(request)

    def read_object(self, key: str) -> bytes | None:
        return _send_request(f"{self.http_endpoint}/{BUCKET}/{urllib.request.quote(key)}")

    def count_open_uploads(self) -> int:
        return _send_request(f"{self.http_endpoint}/{BUCKET}?uploads").count(b"<UploadId>")

    def close(self) -> None:
        self.process.kill()
        for port in self._ports.values():
            for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                path.unlink()
        self._reservations.close()


def _send_request(request: str | urllib.request.Request) -> bytes | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read()
    except urllib.error.HTTPError as error:
        error.close()
    except OSError:
        pass
    return None
