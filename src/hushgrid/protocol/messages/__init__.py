"""Every message that crosses a link. Each module has those of one conversation, and all are named here.

Any message may be lost, duplicated or late. So the leader repeats what it sends until it is answered, and
every message says enough about its occasion to be recognised when it is out of date.
"""

from hushgrid.protocol.messages.clocks import *  # noqa: F403
from hushgrid.protocol.messages.commit import *  # noqa: F403
from hushgrid.protocol.messages.fields import *  # noqa: F403
from hushgrid.protocol.messages.frames import *  # noqa: F403
from hushgrid.protocol.messages.openings import *  # noqa: F403
from hushgrid.protocol.messages.orders import *  # noqa: F403
from hushgrid.protocol.messages.outer import *  # noqa: F403
from hushgrid.protocol.messages.passes import *  # noqa: F403
from hushgrid.protocol.messages.receipts import *  # noqa: F403
from hushgrid.protocol.messages.steps import *  # noqa: F403
from hushgrid.protocol.messages.totals import *  # noqa: F403
from hushgrid.protocol.messages.units import *  # noqa: F403
