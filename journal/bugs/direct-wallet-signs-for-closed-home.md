# A wallet that had gone direct signed spends for closed homes

Script: `direct-wallet-signs-for-closed-home`. Found by a model that tested homes.

**Cause.** It fetched the list of homes only while a relay named its region, though its lanes kept their homes.

**Fix.** It also fetches the list while it knows of any open home.

**Test.** The script.

**Cost.** Two more small requests each time that such a wallet fetches prices.
