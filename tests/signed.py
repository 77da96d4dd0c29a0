"""Records with the signatures of the simulator's nodes."""

from msgspec.structs import replace

from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership


def requested(record, coordinator=0):
    """Returns the record with a coordinator's signature alone."""
    return sign_record(
        replace(record, countersignature=None), coordinator, FixedMembership(None, coordinator)
    )


def countersigned(record, keys=None):
    """Returns it with the auditor's, whatever else it has."""
    return replace(
        record, countersignature=(keys or FixedAuditorKeys()).countersign(record.countersigned_part).hex()
    )


def committed(record, coordinator=0):
    """Returns it as a genuine record."""
    return countersigned(requested(record, coordinator))
