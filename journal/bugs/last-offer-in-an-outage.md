# The last offer in an outage had no wait of its own

A wallet offered a spend again and again for 30 s while nothing answered. A gateway may take any such offer unheard, and keeps its answer for 30 s. Waiting that out after the last offer reported an outage
after 61 s. A shortcut cut that wait to 5 s, and so lost the answer if the gateway took the last offer and then turned tries away for 5 s.

The fault was in offering blindly. After 4 s with no word from a gateway, the wallet now sends only requests to resume, which cannot run anything, and offers again once one of them has reached a gateway.
Every offer gets its whole 30 s, and an outage is still reported in about 35 s.
