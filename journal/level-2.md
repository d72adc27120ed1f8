# Level 2

eaa506e6 released level 1, so formats that it can't read need a new one. At level 2 the index has version 5 and `vote.json` format 3, and eaa506e6 refuses both. `admin upgrade` goes there from level 0 or 1. It turns healing on only from level 0, since at level 1 "off" is the admin's choice.

The fixes to membership need no level. Their fields are optional, and a node that isn't ready refuses the ballots of older programs, which would count it. So are the wear in an acknowledgement and the mark of a restore in a head, which older readers list as an unheard place. The calls `begin` and `confirm` are new.

The plan had a field in the map to keep zones counted when only two are left. It wasn't added: such a change is refused unless the operator asks for it, which works at every level.

The upgrade tests start from cfadaba and from eaa506e6.
