"""Pays an invoice once, through `larchmont proxy`, and lists the payee's rows for it. It needs the package cryptography.

Usage: python3 pay.py PROXY_URL KEY_FILE PAYER PAYEE AMOUNT INVOICE_UUID FOLDER
"""
import hashlib
import json
import os
import struct
import sys
import tempfile
import time
import uuid
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

proxy, key_file, payer, payee, amount, invoice, folder = sys.argv[1:]
reference = uuid.UUID(invoice)


def call(path, body=None):
    """No error is a verdict, so it asks again until the request itself is at fault."""
    while True:
        try:
            return json.load(urlopen(proxy + path, body))
        except HTTPError as error:
            problem = json.load(error)
            print(problem["detail"], file=sys.stderr)
            if not problem["retryable"]:
                sys.exit(1)
            time.sleep(1)


def public_key(address):
    """Reads bech32m. The proxy checks the checksum."""
    number = 0
    for letter in address.lower()[len("larch1"):-6]:
        number = number << 5 | "qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(letter)
    return (number >> 4).to_bytes(32, "big")


def sign():
    status = call("/v1/status")
    fee, expires = status["suggested_fee"], status["time_ms"] + 10 * 60_000
    terms = public_key(payer) + public_key(payee) + struct.pack("<3Q", int(amount), int(fee), expires) + reference.bytes
    transfer_id = hashlib.sha256(b"larchmont/transfer/v1" + bytes.fromhex(status["chain_id"]) + terms).digest()
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path(key_file).read_text()))
    return {"payer": payer, "payee": payee, "amount": amount, "fee": fee, "expires_at_ms": expires,
            "reference": reference.hex, "signature": key.sign(transfer_id).hex()}


# Sign once, and save before sending. The first transfer that is saved stands, as under a database's unique key.
saved = Path(folder, f"{reference}.json")
with tempfile.NamedTemporaryFile("w", dir=folder) as draft:
    json.dump(sign(), draft)
    draft.flush()
    os.fsync(draft.fileno())
    try:
        os.link(draft.name, saved)
    except FileExistsError:
        pass
os.fsync(os.open(folder, os.O_RDONLY))

while not (outcome := call("/v1/transfers?wait=30s", saved.read_bytes()))["final"]:
    pass
print(outcome["status"], outcome["id"])
if outcome["status"] != "finalized":
    sys.exit(20)

cursor = f"{outcome['block']['height']}-0"
page = call(f"/v1/accounts/{payee}/transfers?cursor={cursor}&reference={reference.hex}&movements=true")
for row in page["movements"]:
    print(row["key"], row["time"], row["kind"], row["amount"])
