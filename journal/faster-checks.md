# Shorter runs of every check

The whole of `.ci/run` took 26 minutes on 32 cores, and 32 of its scripts could not fail it. The aim was 12 minutes from cold.

| Change | Effect |
|---|---|
| One test program for the binary's 25 | Its rig is compiled and linked once |
| Optimization level 1 for the workspace, and 2 for libraries and the cryptography | That program compiles in 21 s, where it took about 80. Crates share their generic code at level 1 |
| The five builds side by side | 285 s for all, from cold |
| The light scripts beside the tests, the slowest first | 70 scripts took 5,100 s in all on a busy machine, and only 2,000 s of CPU, so they mostly wait |

Each figure is one run. The tests themselves are now the longest part, at about ten minutes: most start a cluster, make its keys and prove real spends. Sharing one set of keys among them has not been tried.

**What running side by side showed.** Scripts chose a port by binding it and letting it go, so two could choose the same one before either's node had started. One cluster was not founded, most likely for that. A port is now claimed by name for as long as its script lives.

`sealed-overload-collapses` could not be made required. Its p99 was 4.5 and 5.6 s in two runs, against a limit of 5, and 0.3.1 failed it on a busy machine too. It is a known issue.
