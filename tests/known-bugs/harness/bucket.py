"""A MinIO server, for archives in a bucket."""

import os
import subprocess
import urllib.request

from harness.checks import wait_for
from harness.network import free_address, text


class Bucket:
    """Tools that are started later, and inherit the environment, find it at `url`."""

    name, url = "minio", "s3://bucket/some/path"

    def __init__(self, lab):
        self.lab, self.address, self.folder = lab, text(free_address()), lab.folder / "s3"
        (self.folder / "bucket").mkdir(parents=True)
        # With keys, the tools ask no other address for credentials.
        keys = {"AWS_ACCESS_KEY_ID": "tenure-test-user", "AWS_SECRET_ACCESS_KEY": "tenure-test-secret"}
        self.settings = keys | {"AWS_ENDPOINT": f"http://{self.address}", "AWS_ALLOW_HTTP": "true"}
        os.environ.update(self.settings)
        self.start()
        wait_for(lambda: urllib.request.urlopen(f"http://{self.address}/minio/health/cluster"), "MinIO serves", 60)

    def start(self):
        env = {"MINIO_ROOT_USER": "tenure-test-user", "MINIO_ROOT_PASSWORD": "tenure-test-secret"}
        env |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "PATH": os.environ["PATH"]}
        words = ["--quiet", "--address", self.address, "--certs-dir", f"{self.folder}.certs", str(self.folder)]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.process = self.lab.spawn("minio", "server", *words, env=env, **quiet)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def signal(self, number):
        self.process.send_signal(number)
