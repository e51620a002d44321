"""Checks that replayed, forged and misdelivered packets keep no dead node alive, and get no live node given up on."""

import time
from collections.abc import Iterator
from socket import IPPROTO_UDP

import pytest

import treadle
from check.attack.wire import Packet, Tap, address_of, host_of
from faultkit import Fleet, Member
from faultkit.fleet import await_membership
from support import eventually

# A node is given up on 15 s after the last round trip of its messages, whatever becomes of its heartbeats.
AFTER_GIVING_UP_S = 16.5
BEFORE_GIVING_UP_S = 5
# A silent node is suspect after 2 s. If its heartbeats still arrive, it is suspect 8 s after that last round trip.
BETWEEN_SUSPICIONS_S = 5


def during(seconds: float) -> Iterator[None]:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.05)
        yield


def given_up_on(observer: Member, node: Member) -> bool:
    alive = {listed["node_id"] for listed in observer.membership() if listed["alive"]}
    return observer.metrics()["peers_given_up_total"] > 0 or node.node_id not in alive


def answers_believed(observer: Member) -> float:
    return observer.metrics()["heartbeat_rtt_seconds_count"]


def sent(tap: Tap, sender: Member, receiver: Member) -> list[bytes]:
    ends = address_of(sender), address_of(receiver)
    return [packet.payload for packet in tap.heard(IPPROTO_UDP) if (packet.source, packet.target) == ends]


def forgeries(heartbeat: bytes) -> Iterator[bytes]:
    """Yields altered copies of a heartbeat, which is four words (kind, sender, receiver, time) and a signature."""
    yield heartbeat
    yield bytes([heartbeat[0] ^ 1]) + heartbeat[1:8] + heartbeat[16:24] + heartbeat[8:16] + heartbeat[24:]
    for at in range(len(heartbeat)):
        yield heartbeat[:at]
        for bits in (1, 2, 255):
            yield heartbeat[:at] + bytes([heartbeat[at] ^ bits]) + heartbeat[at + 1 :]


@pytest.mark.parametrize("genuine", [False, True], ids=["attack", "control"])
def test_only_its_own_fresh_heartbeats_speak_for_a_node(fleet: Fleet, genuine: bool) -> None:
    """Genuine heartbeats are believed, and put suspicion off. Replayed and forged ones must do neither."""
    observer, victim = fleet.start(2)
    near, far = Tap(host_of(observer)), Tap(host_of(victim))
    time.sleep(2)
    recorded = sent(far, victim, observer)
    assert recorded
    suspicions = observer.metrics()["peers_suspected_total"]
    fleet.cut_off(victim)
    cut_at, trusted_for = time.monotonic(), 0.0
    before = answers_believed(observer)
    for _ in during(AFTER_GIVING_UP_S):
        elapsed = time.monotonic() - cut_at
        if observer.metrics()["peers_suspected_total"] == suspicions:
            trusted_for = elapsed
        asked = sent(near, observer, victim)
        heartbeats = recorded + [forged for heartbeat in asked for forged in forgeries(heartbeat)]
        if genuine:
            for heartbeat in asked:
                far.deliver(Packet(address_of(observer), address_of(victim), heartbeat))
            heartbeats += sent(far, victim, observer)
        for heartbeat in heartbeats:
            near.deliver(Packet(address_of(victim), address_of(observer), heartbeat))
    # One answer may have been in flight when the partition began.
    assert (answers_believed(observer) > before + 1) == genuine
    assert (trusted_for > BETWEEN_SUSPICIONS_S) == genuine, trusted_for
    assert given_up_on(observer, victim)


def test_forged_and_misdelivered_heartbeats_get_no_node_given_up_on(fleet: Fleet) -> None:
    """The forgeries include the signed answers of a third node, which is given the victim's heartbeats."""
    observer, victim, third = fleet.start(3)
    near, far, aside = (Tap(host_of(node)) for node in (observer, victim, third))
    for _ in during(BEFORE_GIVING_UP_S):
        for heartbeat in sent(near, observer, victim):
            aside.deliver(Packet(address_of(observer), address_of(third), heartbeat))
        for heartbeat in sent(far, victim, observer) + sent(aside, third, observer):
            for forged in forgeries(heartbeat):
                near.deliver(Packet(address_of(victim), address_of(observer), forged))
    assert not given_up_on(observer, victim)

    fleet.restart(victim)  # The control: real news of a death is believed this soon.
    eventually(lambda: given_up_on(observer, victim), BEFORE_GIVING_UP_S)


@pytest.mark.parametrize("lie", ["refuse", "divert"])
def test_a_lie_about_who_is_at_an_address_proves_no_death(fleet: Fleet, lie: str) -> None:
    """The victim's links are reset, and for a while new connections to it are refused or sent to another node."""
    [observer, third], [victim] = fleet.start(2), fleet.start(resources="victim=1")
    time.sleep(2)
    ip, port = address_of(victim)
    here = host_of(observer)
    new = "reject with tcp reset" if lie == "refuse" else f"dnat to {third.address}"
    rules = f"""table ip lies {{
        chain old {{ type filter hook input priority 0; ip saddr {ip} ct mark 0 reject with tcp reset; }}
        chain new {{ type nat hook output priority -100; ip daddr {ip} tcp dport {port} ct mark set 1 {new}; }}
    }}"""
    bypassed = observer.metrics()["partitions_bypassed_total"]
    here.run("nft -f -", rules)
    here.run(f"ss --kill --tcp dst {ip}")
    fleet.start()  # A new node gives the observer some gossip to send.
    time.sleep(BEFORE_GIVING_UP_S)
    # The control: the lie was heard, and treated as a partition.
    eventually(lambda: observer.metrics()["partitions_bypassed_total"] > bypassed)
    assert not given_up_on(observer, victim)

    here.run("nft delete table ip lies")
    await_membership(fleet.members)
    treadle.init(observer.address)
    assert treadle.get(treadle.remote(lambda: 1).options(resources={"victim": 1}).remote(), timeout=20) == 1
