# A stopping proxy still dropped charged notifications

A model found it while testing the fixes of sockets. Scripts: `stopping-proxy-drops-slow-apps-notifications` and `stopping-proxy-drops-notifications-in-short-cut`.

**How it showed.** A subscription whose app was behind ran on for the whole minute, and was cut. One whose line was down was given up after 10 s.

**Cause.** The wish to finish was sent only when no notification was waiting. And 10 s without a close were taken for a gateway of 0.4.0.

**Fix.** The wish leaves at once, and the wait is a minute.

**Cost.** Beside a gateway of 0.4.0, a socket with a subscription takes that minute to close.
