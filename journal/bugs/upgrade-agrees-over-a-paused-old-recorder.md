# During an upgrade, `bisect` agreed once an old recorder was paused

Status: fixed, and the fix later removed: it concerns only programs older than cfadaba

**Found by** a model tester of the fixes to the cluster.

**How it showed.** The nodes were upgraded from 34e9928, and a server of that release loaded a closed room again and split it. `bisect` refused while the server [tried to connect](upgrade-agrees-over-an-old-recorders-spool.md), and agreed once it was paused.

**Cause.** A node forgot such a try after 1.5 s, and nothing put the recorder on the roll.

**Fix.** An old recorder hangs up after the handshake, so a node learns only its address and its credential's name. That pair now goes on the roll, which is stored and shared as before. It is excused by a recorder of this version that first calls from there, or sends a spool, after the last try, and leaves no unknown spool in its folder, or by `seal --silent-for`. A credential that may also read must keep trying for a second, since an old debugger tries for less.

**Test.** None is left. The fix and its tests [were removed](../node-split.md#the-knock): stop every recorder older than cfadaba before upgrading its nodes, or upgrade to cfadaba first.

**Cost.** If an old recorder's successor has another address or credential, or there is none, closed rooms are refused until `seal --silent-for`. So they are [in some other cases](upgrade-refuses-closed-rooms-after-old-programs-have-gone.md).

**What failed on the way.** On paper: to speak enough of the old protocols to learn the session, and to see its end as a closed connection. Old programs would then hang or get new errors where they now name the version.

**Residue.** Old recorders that share an address and a credential count as one, so the upgrade of one excuses another that is paused just then. One that is paused or cut off from before the nodes' upgrade is [a server that has never reached a node](agree-over-unheard-move.md).

**[Rule](../unheard-runs.md).** It concerns only releases before cfadaba, whose recorders never call. Stop all such recorders of one address before starting a new one.
