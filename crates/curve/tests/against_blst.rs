//! Every engine against blst's own group and pairing code.

use blst::blst_fp12;
use blstrs::{G1Affine, G2Affine, Scalar};
use ff::Field;
use group::{Curve, CurveAffine, Group};
use quietmeter_curve::{Base, Comb, Engine, FixedBases, Gt, Prepared, Randomizer, Table};
use quietmeter_forge::outsiders;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(7)
}

fn members<G: Base>(count: usize, rng: &mut ChaCha8Rng) -> Vec<G> {
    let step = G::generator() * Scalar::random(&mut *rng);
    let walk = std::iter::successors(Some(step), |point| Some(point.double() + G::generator()));
    walk.take(count).map(|point| point.to_affine()).collect()
}

/// Each outsider and the identity, with members between them so that every slot sees both kinds.
fn mixed<G: Base>(outsiders: Vec<G>) -> Vec<G> {
    let members = members::<G>(2, &mut rng());
    let all = outsiders.into_iter().chain([G::identity()]);
    all.flat_map(|outsider| [outsider, members[0], members[1]]).collect()
}

fn oracle(pairs: impl IntoIterator<Item = (G1Affine, G2Affine)>) -> Gt {
    let values = pairs.into_iter().map(|(p, q)| blst_fp12::miller_loop(q.as_ref(), p.as_ref()));
    Gt(values.fold(blst_fp12::default(), |product, value| product * value).final_exp())
}

#[test]
fn g1_checks_and_scaling_agree() {
    let points = mixed(outsiders::g1());
    let mut rng = rng();
    let weights: Vec<_> = points.iter().map(|_| Randomizer::random(&mut rng)).collect();
    let pairs: Vec<_> = points.iter().zip(&weights).collect();
    let expected: Vec<_> = (pairs.iter())
        .map(|&(point, weight)| {
            let member = point.is_torsion_free() & !point.is_identity();
            bool::from(member).then(|| (point * weight.to_scalar()).to_affine())
        })
        .collect();
    assert_eq!(expected.iter().flatten().count() * 3, points.len() * 2);
    for engine in Engine::available() {
        for count in (0..10).chain([points.len()]) {
            assert_eq!(engine.check_and_scale(&pairs[..count]), expected[..count]);
            let verdicts: Vec<_> = expected[..count].iter().map(Option::is_some).collect();
            assert_eq!(engine.in_g1(&points[..count]), verdicts);
        }
    }
}

#[test]
fn g2_checks_agree_and_an_outsider_spoils_only_its_own_slot() {
    let points = mixed(outsiders::g2());
    let pairs: Vec<_> = members(points.len(), &mut rng()).into_iter().zip(points.clone()).collect();
    let member = |q: &G2Affine| bool::from(q.is_torsion_free() & !q.is_identity());
    let expected: Vec<_> =
        pairs.iter().map(|pair| member(&pair.1).then(|| oracle([*pair]))).collect();
    assert_eq!(expected.iter().flatten().count() * 3, points.len() * 2);
    for engine in Engine::available() {
        assert_eq!(engine.in_g2(&points), points.iter().map(member).collect::<Vec<_>>());
        let values = engine.miller_each(&pairs).into_iter();
        let finished = values.map(|value| Some(engine.final_exponentiation(&value?)));
        assert_eq!(finished.collect::<Vec<_>>(), expected);
        for (place, outsider) in pairs.iter().step_by(3).enumerate() {
            let mut batch = vec![pairs[1]; 11];
            batch[place % 11] = *outsider;
            assert!(engine.miller_product(&batch, &[]).is_none());
        }
    }
    assert!(points.iter().all(|point| Prepared::new(point).is_some() == member(point)));
}

#[test]
fn products_of_pairings_agree_at_every_size() {
    let mut rng = rng();
    let (mut p, q) = (members::<G1Affine>(21, &mut rng), members::<G2Affine>(21, &mut rng));
    (p[1], p[5]) = (G1Affine::identity(), G1Affine::identity());
    let all: Vec<_> = p.into_iter().zip(q).collect();
    let prepared: Vec<_> = all[..3].iter().map(|(_, q)| Prepared::new(q).unwrap()).collect();
    for engine in Engine::available() {
        for size in 0..all.len() {
            let (fixed, free) = all[..size].split_at(size.min(3).min(size % 4 + size / 12));
            let fixed: Vec<_> = fixed.iter().map(|(p, _)| *p).zip(&prepared).collect();
            let value = engine.miller_product(free, &fixed).unwrap();
            assert_eq!(engine.final_exponentiation(&value), oracle(all[..size].to_vec()), "{size}");
        }
    }
}

#[test]
fn separate_products_with_prepared_points_agree() {
    let mut rng = rng();
    let mut columns = [(); 4].map(|()| members::<G1Affine>(11, &mut rng));
    columns[2][4] = G1Affine::identity();
    let q = members::<G2Affine>(14, &mut rng);
    let pairs: Vec<_> = columns[3].iter().copied().zip(q[3..].to_vec()).collect();
    let prepared: Vec<_> = q[..3].iter().map(|q| Prepared::new(q).unwrap()).collect();
    let product = |i: usize| oracle((0..3).map(|j| (columns[j][i], q[j])).chain([pairs[i]]));
    let expected: Vec<_> = (0..11).map(product).collect();
    for engine in Engine::available() {
        let fixed = |i: usize| [0, 1, 2].map(|j| (columns[j][i], &prepared[j]));
        let products: Vec<_> =
            engine.miller_each(&pairs).into_iter().flatten().zip((0..11).map(fixed)).collect();
        for count in [0, 1, 2, 3, 8, 9, 11] {
            assert_eq!(engine.finish_each(&products[..count]), expected[..count]);
        }
    }
}

/// Zero, small, next to a power of two or to half the order, or random; of either sign.
fn awkward_scalar(rng: &mut ChaCha8Rng) -> Scalar {
    let near = Scalar::from(rng.random_range(0..3)) - Scalar::ONE;
    let scalar = match rng.random_range(0..6) {
        0 => near,
        1 => near + Scalar::from(2).pow_vartime([rng.random_range(0..255)]),
        2 => near + Scalar::from(2).invert().unwrap(),
        _ => Scalar::random(&mut *rng),
    };
    if rng.random() { scalar } else { -scalar }
}

/// Repeats, opposites, doubles and identities, which affine addition cannot handle by its formula.
fn awkward_bases<G: Base>(count: usize, rng: &mut ChaCha8Rng) -> Vec<G> {
    let mut bases = members::<G>(count, rng);
    for i in 1..count {
        let before = bases[i - 1];
        let twice = before.to_curve().double().to_affine();
        let choices = [before, -before, twice, G::identity()];
        bases[i] = choices.get(rng.random_range(0..12)).copied().unwrap_or(bases[i]);
    }
    bases
}

fn plain_sum<G: Base>(bases: &[G], scalars: &[Scalar]) -> G::Curve {
    bases.iter().zip(scalars).map(|(base, scalar)| *base * scalar).sum()
}

fn sums_agree<G: Base>(largest: usize) {
    let mut rng = rng();
    for count in [0, 1, 2, 9, 70, 500, largest] {
        let bases = awkward_bases::<G>(count, &mut rng);
        let lists = [
            (0..count).map(|_| awkward_scalar(&mut rng)).collect(),
            vec![Scalar::random(&mut rng); count],
            vec![Scalar::ONE; count],
            vec![Scalar::ZERO; count],
        ];
        let expected = lists.each_ref().map(|scalars| plain_sum(&bases, scalars));
        for engine in Engine::available() {
            let fixed = FixedBases::new(engine, &bases);
            let found = lists.each_ref().map(|scalars| fixed.vartime_sum(scalars));
            assert_eq!(found, expected, "{count} bases, {engine:?}");
        }
    }
}

#[test]
fn large_sums_agree_in_g1() {
    sums_agree::<G1Affine>(5000);
}

#[test]
fn large_sums_agree_in_g2() {
    sums_agree::<G2Affine>(1500);
}

#[test]
fn a_sum_over_points_outside_the_subgroup_stays_on_the_curve() {
    let bases = mixed(outsiders::g1()).repeat(5);
    let scalars: Vec<_> = (0..bases.len() as u64).map(|i| Scalar::from(i % 7)).collect();
    let repeated = bases.iter().enumerate().flat_map(|(i, base)| vec![base.to_curve(); i % 7]);
    let expected = repeated.sum();
    for engine in Engine::available() {
        assert_eq!(FixedBases::new(engine, &bases).vartime_sum(&scalars), expected);
    }
}

fn tables_agree<G: Base>() {
    let mut rng = rng();
    for (bases, bits, lists) in [(1, 2, 3), (1, 5, 1100), (9, 8, 1), (12, 3, 40), (0, 4, 2)] {
        let bases = awkward_bases::<G>(bases, &mut rng);
        let lists: Vec<Vec<_>> =
            (0..lists).map(|_| bases.iter().map(|_| awkward_scalar(&mut rng)).collect()).collect();
        let expected: Vec<_> =
            lists.iter().map(|list| plain_sum(&bases, list).to_affine()).collect();
        for engine in Engine::available() {
            assert_eq!(Table::new(engine, &bases, bits).vartime_sums(&lists), expected);
        }
    }
}

#[test]
fn tables_agree_in_both_groups() {
    tables_agree::<G1Affine>();
    tables_agree::<G2Affine>();
}

#[test]
fn combs_and_scaled_points_are_blsts_multiples() {
    let mut rng = rand::rng();
    let mut scalars: Vec<_> = (0..9).map(|_| Scalar::random(&mut rng)).collect();
    scalars.extend([0, 1, 16, 17, 31, 32, 0x8421_0842_1084_2108, u64::MAX].map(Scalar::from));
    scalars.extend(scalars.clone().iter().map(|it| -it));
    let g1 = [scalars[0], scalars[1]].map(|it| G1Affine::from(G1Affine::generator() * it));
    let g2 = G2Affine::from(G2Affine::generator() * scalars[2]);
    for engine in Engine::available() {
        let ([_, in_g1], [in_g2]) = (Comb::of_each(engine, g1), Comb::of_each(engine, [g2]));
        assert!(
            scalars.iter().all(|it| in_g1.times(it) == g1[1] * it && in_g2.times(it) == g2 * it)
        );
        let terms: Vec<_> = g1.into_iter().cycle().zip(scalars.iter().copied()).collect();
        let expected = terms.iter().map(|(point, scalar)| G1Affine::from(point * scalar));
        for some in [&terms[..0], &terms[..1], &terms[3..20], &terms] {
            assert_eq!(
                engine.vartime_scaled_sum(some),
                some.iter().map(|(point, it)| point * it).sum()
            );
        }
        assert_eq!(engine.vartime_scale(&terms), Vec::from_iter(expected));
    }
}
