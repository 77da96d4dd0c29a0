"""Lanes with simulated equipment behind real homes' agents."""

import socket
import struct
import time

import faults
from clients import MQTT
from equipment import PASSWORD, FullHouse, Garage, Plant
from faults import blow, case, strike
from lanes import SMALL, lane
from market import meter
from rig import NATS, now, sh


def comes(condition, limit_s):
    until = now() + limit_s
    while not (holds := condition()) and now() < until:
        time.sleep(0.1)
    return holds


@lane(
    "D29 D30 D31", **SMALL | {"real": 0, "equipment": (FullHouse,) * 3 + (Plant,), "levels": (0.1, 1, 4, 4)}
)
def limits(rig):
    """Batteries, rooms, cars and a generator, in a closed loop, while the market and their agents fail."""
    houses = rig.equipment
    time.sleep(4 * rig.period)
    for kind, role, when, hold_s in (
        ("kill", "leader", "sent", 45),
        ("pause", "leader", "append", 7),
        ("pause", "auditor", "before", 25),
        ("cut", "brokers", "sent", 25),
    ):
        blow(rig, kind, role, when, hold_s)
        time.sleep(rig.period)
    houses[0].send("battery/reserve_percent/set", 70)
    time.sleep(1)
    counts_at = rig.gate(rig.interval() + 1) + 3  # home.md: from the next bid
    rig.spawn(lambda: (rig.until(counts_at), setattr(houses[0], "reserve", 70)))
    rig.at_gate(3)
    agents = [house.host for house in houses]
    for kind, when, hold_s in (("kill", "sent", 1), ("pause", "sent", 25), ("sigterm", "clearing", 12)):
        with case(rig, f"{kind} the homes' agents", agents, kind, when):
            mend = strike(rig, kind, agents)
            time.sleep(hold_s)
            mend()
        time.sleep(2 * rig.period)
    rig.note({name: (round(min(x), 2), round(max(x), 2)) for name, x in rig.history["ranges"].items()})


@lane("D28 D32", **SMALL | {"real": 0, "equipment": (FullHouse,) * 4, "levels": (1,)})
def readings(rig):
    """Each house in turn has one device that is silent or talks nonsense. One house's link is tapped."""
    packets = []
    rig.spawn(tap, rig.equipment[0].host, packets)

    def spoil(house, topic, value):
        device, what = topic.split("/")[0], f"{topic} is {'silent' if value is None else repr(value)}"
        others = {"battery", "heat_pump", "car"} - {device}
        house.spoiled = {topic: value}
        lets_go = comes(lambda: house.command(device) is None, 12 * (value is None) + rig.period + 2)
        rig.expect("D32", lets_go, f"it runs on its default: {what}")
        rig.expect("D32", comes(lambda: house.shown(device)["problem"], 12), f"it is reported: {what}")
        rig.at_gate(4)
        rig.expect("D32", house.command(device) is None, f"it stays on its default: {what}")
        rig.expect("D32", None not in map(house.command, others), f"the others go on: {what}")
        house.spoiled = {}
        rejoins = comes(lambda: house.command(device) is not None, 2 * rig.period)
        rig.expect("D32", rejoins, f"it rejoins: {what}")

    def each(house, cases):
        for topic, value in cases:
            spoil(house, topic, value)

    cases = [
        *(("battery/soc_percent", value) for value in (None, "nan", 150, -1, "", "unavailable")),
        *(("heat_pump/indoor_c", value) for value in (None, 293.15, "inf")),
        *(("car/needed_kwh", value) for value in (None, -3, "1e999")),
        ("battery/power_kw", 5000),
        ("heat_pump/power_kw", -2),
        ("heat_pump/outdoor_c", None),
        ("car/leaves_in_h", "[]"),
    ]
    for thread in [rig.spawn(each, house, cases[k::4]) for k, house in enumerate(rig.equipment)]:
        thread.join()
    house = rig.equipment[1]
    with case(rig, "an agent restarts, and finds only a retained reading", [house.host], "kill", "sent"):
        mend, house.spoiled = strike(rig, "kill", [house.host]), {"battery/soc_percent": None}
        house.send("battery/soc_percent", 95, retain=True)
        mend()
        rig.until(rig.gate(rig.interval() + 1) + 5)  # until that gate it takes up the setpoints that it saved
        is_ignored = house.command("battery") is None and house.shown("battery")["problem"]
        rig.expect("D32", is_ignored and house.command("car") is not None, "a retained reading is ignored")
        house.spoiled = {}
    host = rig.equipment[0].host
    ports = sh("nsenter", f"--net=/run/netns/{host.name}", "ss", "-Hlntuw").stdout
    rig.expect("D28", not ports, f"a home opens no port: {ports}")
    places = {place for place, _ in packets}
    rig.expect("D28", places == {("10.99.0.1", MQTT), (rig.B[0].ip, NATS)}, f"it dials only those: {places}")
    sent = b"".join(data for place, data in packets if place[1] != MQTT)
    found = [x for n in range(rig.interval()) for x in spellings(meter(host.i, n)) if x in sent]
    rig.expect("D28", sent and not found, f"no reading is on its link: {found}")


def spellings(kw):
    return [str(kw).encode().ljust(6, b"0"), *(struct.pack(order + "d", kw) for order in "<>")] + [
        struct.pack(order + "q", round(kw * 1e7)) for order in "<>"
    ]


def tap(host, packets):
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as wire:
        wire.bind((f"v{host.name}", 0))
        while frame := wire.recv(1 << 17):
            if frame[12:14] == b"\x08\0" and socket.inet_ntoa(frame[26:30]) == host.ip:
                packets.append(((socket.inet_ntoa(frame[30:34]), int.from_bytes(frame[36:38])), frame[54:]))


@lane("D30 D33", **SMALL | {"real": 0, "equipment": (Garage,) * 6, "levels": (1, 4, 4, 4)})
def chargers(rig):
    """Six cars each stay twice for 100 s, and need 30 s of full power. The second time the market is down."""
    garages = rig.equipment
    for password in ("", "wrong " + PASSWORD):
        link = garages[0].dial(password)
        rig.expect("D33", not link.stdout.readline(), f"a charger needs its password: {password!r}")
        link.kill()

    def follows(garage):
        """In the middle of each interval. Below 6 A it takes turns."""
        while now() < garage.leaves_at - rig.period:
            rig.at_gate(4)
            kw, limit = garage.shown("car")["setpoint_kw"], garage.limit()
            amps = (kw or 0) / garage.KW_PER_AMP
            is_right = limit is not None and (
                limit in (0, 6) if 0 < amps < 6 else -1e-4 <= limit - amps <= 0.11
            )
            rig.expect(
                "D33", kw is None or is_right, f"a charger follows its setpoint: {limit} A for {kw} kW"
            )

    def agent_fails(kind, hold_s, lapses_s):
        def trouble(garage):
            fault = faults.begin(rig, f"{kind} {garage.host.name}", [garage.host], kind)
            ends_at = rig.gate(rig.interval() + 1) + 20 if lapses_s is None else now() + lapses_s
            mend, began = strike(rig, kind, [garage.host]), now()
            if hold_s > 1:
                is_free = comes(lambda: garage.limit() is None, ends_at + 1.2 - now())
                rig.expect("D30", is_free, f"a charger is handed back: {kind}")
            rig.until(began + hold_s)
            mend()
            fault.update(healed=now(), over=now())

        return trouble

    def swaps_unheard(garage):
        garage.is_online = False
        time.sleep(1)
        garage.unplug()
        time.sleep(2)
        garage.plug_in()
        time.sleep(1)
        garage.is_online = True

    rounds = (
        (
            (0, follows),
            (22, agent_fails("kill", 32, None)),
            (52, agent_fails("kill", 0, None)),
            (52, lambda garage: garage.reboot(clears_register=False)),
            (52, swaps_unheard),
            (22, agent_fails("sigterm", 5, 2)),
        ),
        (
            (0, follows),
            (22, agent_fails("pause", 32, None)),
            (52, agent_fails("kill", 0, None)),
            (52, lambda garage: garage.reboot(clears_register=True)),
            (52, swaps_unheard),
            (12, lambda garage: garage.link.kill()),
        ),
    )

    def stay(garage, after_s, trouble):
        garage.plug_in()
        rig.spawn(lambda: (time.sleep(after_s), trouble(garage)))
        rig.until(garage.leaves_at)
        text = f"{garage.host.name} got {garage.delivered_kwh / garage.ENERGY_KWH:.1%}"
        rig.expect("D33", garage.delivered_kwh >= garage.ENERGY_KWH, f"a car is ready: {text}")
        rig.note(text)
        garage.unplug()

    agents = [garage.host for garage in garages]
    for is_market_down, troubles in enumerate(rounds):
        with case(rig, "the owners set their departures", agents, "kill", "sent"):
            mend, arrives_at = strike(rig, "kill", agents), rig.gate(rig.interval() + 3) + 1
            for garage in garages:
                garage.leaves_at = int(arrives_at + 100)
                garage.spare_s = 5 if garage is garages[0] else 35
                garage.write_config()
            mend()
        rig.until(arrives_at)
        stays = [rig.spawn(stay, garage, *trouble) for garage, trouble in zip(garages, troubles, strict=True)]
        if is_market_down:
            blow(rig, "kill", "leader", "sent", 85)
        for thread in stays:
            thread.join()
