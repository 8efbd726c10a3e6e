"""Pays an invoice once, through `larchmont proxy`, and lists the payee's rows for it. It needs the package cryptography.

Usage: python3 pay.py PROXY_URL KEY_FILE PAYER PAYEE AMOUNT INVOICE_UUID FOLDER

It exits with 0 if the invoice is paid, 20 if its transfer was rejected, 1 if the arguments are refused, and 3 if it may have
been paid. After 3 or 20, run it again.
"""
import hashlib
import itertools
import json
import os
import struct
import sys
import tempfile
import time
import uuid
from http.client import HTTPException
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

proxy, key_file, payer, payee, amount, invoice, folder = sys.argv[1:]
reference = uuid.UUID(invoice)
asked = {"payer": payer.lower(), "payee": payee.lower(), "amount": str(int(amount))}
# Verdicts must come from the proxy itself, and not from whatever http_proxy names.
opener = build_opener(ProxyHandler({}))


def call(path, body=None):
    """No error is a verdict, so it asks again until the request itself is at fault, or the proxy is gone."""
    try:
        while True:
            try:
                return json.load(opener.open(proxy + path, body))
            except HTTPError as error:
                problem = json.load(error)
                print(problem["detail"], file=sys.stderr)
                if not problem["retryable"]:
                    break
                time.sleep(1)
    except (OSError, HTTPException, ValueError) as error:
        print(error, file=sys.stderr)
    print("The invoice may have been paid. Run this again.", file=sys.stderr)
    sys.exit(3)


def public_key(address):
    """Reads bech32m. A mistyped address must not be saved, since no other transfer could then take its place."""
    digits = ["qpzry9x8gf2tvdw0s3jn54khce6mua7l".find(letter) for letter in address[len("larch1"):]]
    checksum = 1
    for digit in [3, 3, 3, 3, 3, 0, 12, 1, 18, 3, 8] + digits:  # The first stand for "larch".
        top, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            checksum ^= term * (top >> bit & 1)
    if not address.startswith("larch1") or len(digits) != 58 or -1 in digits or checksum != 0x2BC830A3:
        sys.exit(f"{address} is no address; look for a typing error")
    return (sum(digit << 5 * place for place, digit in enumerate(reversed(digits[:-6]))) >> 4).to_bytes(32, "big")


def sign():
    parties = public_key(asked["payer"]) + public_key(asked["payee"])
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path(key_file).read_text()))
    if key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw) != parties[:32] or int(amount) < 1:
        sys.exit("the key must be the payer's, and the amount at least 1")
    status = call("/v1/status")
    fee, expires = status["suggested_fee"], status["time_ms"] + 10 * 60_000
    terms = parties + struct.pack("<3Q", int(amount), int(fee), expires) + reference.bytes
    transfer_id = hashlib.sha256(b"larchmont/transfer/v1" + bytes.fromhex(status["chain_id"]) + terms).digest()
    return {**asked, "fee": fee, "expires_at_ms": expires, "reference": reference.hex, "signature": key.sign(transfer_id).hex()}


# Sign once, and save before sending. The first transfer that is saved stands, as under a database's unique key. Only one that
# is proved to be rejected gives way to the next.
names = (f"{reference}{f'-{attempt}' if attempt else ''}" for attempt in itertools.count())
name = next(name for name in names if not Path(folder, f"{name}.rejected").exists())
saved = Path(folder, f"{name}.json")
with tempfile.NamedTemporaryFile("w", dir=folder) as draft:
    json.dump(sign(), draft)
    draft.flush()
    os.fsync(draft.fileno())
    try:
        os.link(draft.name, saved)
    except FileExistsError:
        pass
os.fsync(os.open(folder, os.O_RDONLY))
standing = json.loads(saved.read_text())
if any(standing[field].lower().lstrip("0") != value for field, value in asked.items()):
    sys.exit(f"{saved} holds another payment of this invoice, which may have been made: "
             f"{standing['amount']} from {standing['payer']} to {standing['payee']}. This one was not sent.")

while not (outcome := call("/v1/transfers?wait=30s", saved.read_bytes()))["final"]:
    pass
print(outcome["status"], outcome["id"])
if outcome["status"] != "finalized":
    Path(folder, f"{name}.rejected").touch()
    sys.exit(20)

cursor = f"{outcome['block']['height']}-0"
page = call(f"/v1/accounts/{payee}/transfers?cursor={cursor}&reference={reference.hex}&movements=true")
for row in page["movements"]:
    print(row["key"], row["time"], row["kind"], row["amount"])
