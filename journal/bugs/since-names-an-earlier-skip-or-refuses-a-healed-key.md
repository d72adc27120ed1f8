# `--since` names a skip from before the range, or refuses over a key that has healed

Status: open

**Found by:** a model engineer who checked answers against the big room's truth

**How it showed:** There are two findings, which may not share a cause.

1. `bisect` names a skip that is real and lasting, but whose event the other replicas applied before `--since`. The truth wanted a later drift. A replica is restored shortly before the bound.
2. `bisect` refuses as `earlier` on the key `contested-1747`, which both replicas overwrote before the range, at a:9706 and b:9749. So does `--exhaustive`.

**Cause:** Not diagnosed.

**Why it is open:** No fix was tried. The truth's checker is unchanged.

**Test:** On a running cluster:

```sh
splitpoint bench room mv --cluster cluster.json --with moves --seed 3 --events 10000 --truth mv.json
splitpoint bisect mv --cluster cluster.json --since a:6259 --until a:6700
```

This names c's skip of a:2, applied at a:6211 and b:6240. `--since a:6150 --until a:6258` names it too, and `--since a:6300` gives the drift. It is another room than the one first seen, with the same symptom.

```sh
splitpoint bench room all --cluster cluster.json --with all --events 10000 --truth all.json
splitpoint bench documents bisect all b a --cluster cluster.json --since a:9790
```

This is refused, and `--since a:9850` agrees.
