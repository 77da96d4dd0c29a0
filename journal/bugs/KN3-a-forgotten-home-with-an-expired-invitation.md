# KN3: a forgotten home could not join again once its invitation had expired

Status: partly fixed

**Found by** reading the known issues.

**How it showed.** A home joined just before its invitation expired, and the authority and the auditor were lost in that interval. The service then refused the home's invitation.

**Cause.** The service could not tell a late first use from a repeat of a timely one.

**Fix.** A pending home also shows the certificate that its invitation gave it, and the service then ignores the expiry. The brokers still take an invitation for only a week after it expires. A board that is down for longer must invite the home again: a longer token would let every unused invitation reach the brokers for as long.

**Test.** `tests/authority/test_restored_register.py`: `test_a_forgotten_home_joins_again_after_its_invitation_has_expired_and_nobody_else_can`.

**Cost.** A request has one more field, which an older service ignores.
