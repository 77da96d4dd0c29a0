# N800: a plain etcd that is put back behind a paused member gets a thief a second record

Status: open

**How it showed.** An independent test of K4's fix found it. A replica and its member were paused while the other members' disks were put back, and it then signed a second record. Under `hushgrid ledger member` that held in three runs of three.

**Cause.** The replica's own member slept through both the record and the restore, so nothing that it reads shows a break.

**Fix.** None has been tried.

**Test.** There is none yet.
