"""What a process of a run can be, as `processes.json` names it."""

from typing import Literal, get_args

from hushgrid.fleet.names import Role

StoreRole = Literal["ledger", "auditor_store"]
"""A member of the operator's etcd, or of the auditor's."""
STORE_ROLES: tuple[StoreRole, ...] = get_args(StoreRole)
ProcessRole = Role | StoreRole | Literal["broker"]
ROLES: tuple[ProcessRole, ...] = (*get_args(Role), *STORE_ROLES, "broker")
