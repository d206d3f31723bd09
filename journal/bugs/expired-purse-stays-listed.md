# Expired credit kept calls waiting after a rotation, and was written off twice

A wallet whose credit had all expired made each call wait nine minutes for the move to a new key. It also showed $1,124.99 as expired, of $1,000.

Both had one cause. Only a page strikes out a closed purse, and no money was left for one. The crossing waited for that closing. Two periods later the closing began again,
found the purse still listed at its full value, and wrote that off once more. The storms had missed it because some device always does its upkeep there.

An emptied closing now counts as no old money, and a crossing waits for none that cannot get its page. Writing off a lane lowers its purse's bound.
Each slot also reports the expiry of the common lanes that it has, so the history now writes off no more than it holds. Where only a part expires, two open slots can still both enter it. The next check then lists it as found again.
