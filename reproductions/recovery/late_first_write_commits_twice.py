"""A first write is retransmitted after its timeout, and after the key of its resend has expired, so both commit.

Run with a Python that has the `stampede` module. The first client's packets are dropped from its write on.
--control ends the packet loss before the retention does.
"""

import os
import subprocess
import sys
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction

RETENTION_S = 1
PACKET_LOSS_S = 0.45 if IS_CONTROL else 1.2
PAYMENT_COUNT = 6
CLIENT_GROUP_ID = 54321


def set_packet_rule(rule=""):
    """Replaces the input rule. Connections that CLIENT_GROUP_ID has opened have the mark 1."""
    script = f"""flush ruleset
        table inet faults {{
            chain input {{ type filter hook input priority 0; {rule}
            }}
            chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP_ID} ct mark set 1
            }}
        }}"""
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, group=os.getgid())


def send_payment(client, name):
    payment = stampede.Transaction()
    payment.update("payments", "ada", name, add={"count": 1}, set={"receipt": "x" * 1200})
    try:
        client.execute(
            payment,
            idempotency_key=stampede.IdempotencyKey(name, scope="ada", retention=RETENTION_S),
            timeout=0.2,
        )
    except stampede.StampedeError as error:
        return error.code
    return "committed"


def main():
    addresses = list(Cluster().create_cluster().addresses.values())
    with stampede.Client(addresses) as second_client:
        assert send_payment(second_client, "warmup") == "committed"
        set_packet_rule()
        os.setegid(CLIENT_GROUP_ID)
        results = []
        for index in range(PAYMENT_COUNT):
            with stampede.Client(addresses) as first_client:
                assert send_payment(first_client, f"warmup-{index}") == "committed"
                name = f"payment-{index}"
                # The inspection of the key is shorter than 1,000 bytes, and the write is longer.
                set_packet_rule("ct mark 1 meta length > 1000 drop")
                started_at = time.monotonic()
                outcomes = send_payment(first_client, name), send_payment(second_client, name)
                time.sleep(max(0, started_at + PACKET_LOSS_S - time.monotonic()))
                set_packet_rule()
                time.sleep(2)
                results.append((*outcomes, second_client.get("payments", "ada", name)["count"]))
        return any(
            result[2] > 1 for result in results
        ), f"(first outcome, resend outcome, commit count): {results}"


if "--isolated" not in sys.argv:
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    os.execvp(command[0], [*command, sys.executable, "-B", *sys.argv, "--isolated"])
run_reproduction(main)
