//! The production cores under schedules that are written out step by step.

mod backlog;
mod benching;
mod costs;
mod crowds;
mod homes;
mod keepers;
mod leases;
mod liars;
mod marks;
mod pitfalls;
mod races;
mod reopening;
mod repairs;
mod rollbacks;
mod searches;
mod slowness;
mod stage;
mod tenancy;
mod tills;
mod waivers;
