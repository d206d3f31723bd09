//! Locks that count as held for as long as their contents can be changed.

use std::ops::{Deref, DerefMut};
use std::time::Instant;

use crate::LOCKS;

fn count(more: i32) {
    LOCKS.set(LOCKS.get().map(|held| held.wrapping_add_signed(more)));
}

/// A guard of `parking_lot` that is counted.
pub struct Guard<G>(G);

pub type MutexGuard<'a, T> = Guard<parking_lot::MutexGuard<'a, T>>;

impl<G> Guard<G> {
    fn new(guard: G) -> Self {
        count(1);
        Self(guard)
    }
}

impl<T> MutexGuard<'_, T> {
    pub fn unlocked<U>(guard: &mut Self, work: impl FnOnce() -> U) -> U {
        count(-1);
        let done = parking_lot::MutexGuard::unlocked(&mut guard.0, work);
        count(1);
        done
    }
}

impl<G> Drop for Guard<G> {
    fn drop(&mut self) {
        count(-1);
    }
}

impl<G: Deref> Deref for Guard<G> {
    type Target = G::Target;

    fn deref(&self) -> &G::Target {
        &self.0
    }
}

impl<G: DerefMut> DerefMut for Guard<G> {
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.0
    }
}

#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub const fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        Guard::new(self.0.lock())
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }

    pub fn into_inner(self) -> T {
        self.0.into_inner()
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

#[derive(Debug, Default)]
pub struct RwLock<T>(parking_lot::RwLock<T>);

impl<T> RwLock<T> {
    pub const fn new(value: T) -> Self {
        Self(parking_lot::RwLock::new(value))
    }

    pub fn read(&self) -> parking_lot::RwLockReadGuard<'_, T> {
        self.0.read()
    }

    pub fn write(&self) -> Guard<parking_lot::RwLockWriteGuard<'_, T>> {
        Guard::new(self.0.write())
    }
}

#[derive(Debug, Default)]
pub struct Condvar(parking_lot::Condvar);

impl Condvar {
    pub fn wait<T>(&self, guard: &mut MutexGuard<T>) {
        self.0.wait(&mut guard.0)
    }

    /// Returns whether the time ran out.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<T>, deadline: Instant) -> bool {
        self.0.wait_until(&mut guard.0, deadline).timed_out()
    }

    pub fn notify_one(&self) -> bool {
        self.0.notify_one()
    }

    pub fn notify_all(&self) -> usize {
        self.0.notify_all()
    }
}
