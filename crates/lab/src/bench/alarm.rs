//! Waking at an instant. Tokio's timers are up to 2 ms late, which would count as the servers' wait.

use std::io;
use std::time::Instant;

/// A timer's descriptor, which is read as a pipe is.
#[cfg(target_os = "linux")]
pub struct Alarm(tokio::net::unix::pipe::Receiver);

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    pub async fn until(&mut self, time: Instant) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        while let Some(wait) =
            time.checked_duration_since(Instant::now()).filter(|it| !it.is_zero())
        {
            let it_value = wait.try_into().expect("a wait is shorter than an age");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the timer is open");
            let mut rings = [0; 16];
            let _ = tokio::io::AsyncReadExt::read(&mut self.0, &mut rings).await;
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Alarm;

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn until(&mut self, time: Instant) {
        tokio::time::sleep_until(time.into()).await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_never_rings_early_even_after_a_wait_was_given_up() {
        let mut alarm = Alarm::new().unwrap();
        for micros in [0, 1, 50, 3000] {
            alarm.until(Instant::now() + Duration::from_micros(200)).now_or_never();
            tokio::time::sleep(Duration::from_millis(2)).await;
            let time = Instant::now() + Duration::from_micros(micros);
            alarm.until(time).await;
            assert!(Instant::now() >= time);
        }
    }
}
