"""A certificate authority, a certificate for 127.0.0.1 and the three tokens."""

import secrets
import subprocess
from pathlib import Path


class Credentials:
    def __init__(self, directory):
        directory = Path(directory)
        directory.mkdir(parents=True, exist_ok=True)
        self.authority = directory / "ca.pem"
        self.certificate = directory / "certificate.pem"
        self.key = directory / "key.pem"
        self.authority_key = directory / "ca-key.pem"
        create_certificate("test authority", self.authority, self.authority_key)
        self.issue_certificate()
        self.search_token = secrets.token_hex(16)
        self.admin_token = secrets.token_hex(16)
        self.write_token = secrets.token_hex(16)
        self.write_token_file = directory / "write-token"
        self.write_token_file.write_text(self.write_token + "\n")
        self.search_token_file = directory / "search-token"
        self.admin_token_file = directory / "admin-token"
        self.search_token_file.write_text(self.search_token + "\n")
        self.admin_token_file.write_text(self.admin_token + "\n")

    def issue_certificate(self, hosts="IP:127.0.0.1,DNS:localhost", usages="serverAuth,clientAuth"):
        """Replaces the certificate and its key."""
        create_certificate(
            "lockstep",
            self.certificate,
            self.key,
            *("-CA", self.authority, "-CAkey", self.authority_key),
            *("-addext", "basicConstraints=critical,CA:FALSE"),
            *("-addext", f"extendedKeyUsage={usages}"),
            *("-addext", f"subjectAltName={hosts}"),
        )

    def list_client_flags(self):
        return [
            f"--tls-ca={self.authority}",
            f"--search-token-file={self.search_token_file}",
            f"--admin-token-file={self.admin_token_file}",
            f"--write-token-file={self.write_token_file}",
        ]

    def list_server_flags(self):
        return [
            f"--tls-certificate={self.certificate}",
            f"--tls-key={self.key}",
            *self.list_client_flags(),
        ]


def create_certificate(common_name, certificate_path, key_path, *options):
    subprocess.run(
        [
            *("openssl", "req", "-x509", "-noenc", "-days", "2", "-subj", f"/CN={common_name}"),
            *("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
            *("-keyout", key_path, "-out", certificate_path, *options),
        ],
        check=True,
        capture_output=True,
    )
