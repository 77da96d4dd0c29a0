"""A worker of the auditor that checks no proof, for long runs of stand-ins.

    python -m hushgrid_testbed.stand_in.trusting_worker auditor CONFIG --worker HOST:PORT

It takes each home's commitment on trust. It still agrees every key, and draws every seal, by itself.
"""

import sys
from unittest.mock import patch

from hushgrid.cli.main import main
from hushgrid.proof import Commitment, Context
from hushgrid.proof.verifier import Proofs
from hushgrid.protocol.auditor import proofs


def _take_on_trust(context: Context, given: Proofs) -> dict[int, Commitment]:
    return {member.number: Commitment(commitment) for member, commitment in given}


if __name__ == "__main__":
    with patch.object(proofs, "verify_all", _take_on_trust):
        sys.exit(main())
