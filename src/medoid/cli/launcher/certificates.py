"""A cluster's secret and certificate authority, and a credentials folder for each of its machines."""

import datetime
import ipaddress
import re
import secrets
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from medoid.errors import BadRequest
from medoid.net.addresses import LOOPBACK
from medoid.net.security import AUTHORITY, CERTIFICATE, KEY, SECRET
from medoid.storage.private import make_folder_for_secrets, make_private_folder, write_private

AUTHORITY_KEY = "ca-key.pem"
AUTHORITY_FILES = SECRET, AUTHORITY_KEY, AUTHORITY
_LIFETIME = datetime.timedelta(days=3650)
_SKEW = datetime.timedelta(days=2)
_HOST_NAME = re.compile(r"[A-Za-z0-9]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9])?")
_PEM = serialization.Encoding.PEM


def issue(
    folder: Path, hosts: Sequence[str], aliases: Sequence[str] = (), source: Path | None = None
) -> None:
    """Make `folder/HOST` for each host. `aliases` name them all.

    The authority is the one in `source`. Without that it is in `folder`, and made if need be.
    """
    names = {host: _name(host) for host in (*hosts, *aliases, "localhost", LOOPBACK)}
    if source and (missing := [name for name in AUTHORITY_FILES if not (source / name).exists()]):
        raise BadRequest(f"{source} lacks {' and '.join(missing)}: `medoid certs FOLDER` makes such a folder")
    make_folder_for_secrets(folder)
    if not ((source := source or folder) / AUTHORITY).exists():
        _found_authority(source)
    authority = x509.load_pem_x509_certificate((source / AUTHORITY).read_bytes())
    signer = serialization.load_pem_private_key((source / AUTHORITY_KEY).read_bytes(), None)
    assert isinstance(signer, ec.EllipticCurvePrivateKey)
    usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    for host in hosts:
        key = ec.generate_private_key(ec.SECP256R1())
        known_as = [names[each] for each in dict.fromkeys((host, *aliases, "localhost", LOOPBACK))]
        certificate = (
            _draft(_subject(host[:64]), authority.subject, key)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(known_as), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False)
            .add_extension(usage, critical=False)
            .sign(signer, hashes.SHA256())
        )
        make_private_folder(folder / host)
        for shared in (SECRET, AUTHORITY):
            write_private(folder / host / shared, (source / shared).read_bytes())
        write_private(folder / host / KEY, _key_bytes(key))
        write_private(folder / host / CERTIFICATE, certificate.public_bytes(_PEM))


def _found_authority(folder: Path) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _subject(f"medoid authority {secrets.token_hex(4)}")
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    certificate = (
        _draft(subject, subject, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
        .sign(key, hashes.SHA256())
    )
    write_private(folder / SECRET, secrets.token_hex(32).encode())
    write_private(folder / AUTHORITY_KEY, _key_bytes(key))
    write_private(folder / AUTHORITY, certificate.public_bytes(_PEM))  # last: it marks the set as whole


def _draft(subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    public, serial = key.public_key(), x509.random_serial_number()
    draft = x509.CertificateBuilder(issuer, subject, public, serial, now - _SKEW, now + _LIFETIME)
    return draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host.replace("%", " ")))  # no scope: it may hold anything
    except ValueError:
        if not _HOST_NAME.fullmatch(host):
            raise BadRequest(f"{host!r} is neither a host name nor an IP address") from None
        return x509.DNSName(host)


def _key_bytes(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
