# A lent instalment held a stopping gateway for five minutes

A model that tested 0.4.0 left it as a lead, and the model that fixed it wrote `instalment-holds-up-drain`.

**How it showed.** A gateway with no call of its own was still there 90 s after SIGTERM.

**Cause.** It had claimed instalments for idle sessions at another gateway, and waited until they were old.

**Fix.** It recalls them. The session asks for a new one and then settles the old. A recall never starts the 30 s after which a session ends, since a wallet may not afford two at once.

**Cost.** One base fee for each such session. The gateway still waits for a session on 0.4.0, or one whose wallet cannot pay.
