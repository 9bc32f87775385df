//! Prints the computed latency of each profile over a range of `vote_theta`, for `journal/profiles.md`.

use nilvara_risk::{NetworkConditions, VoteBound, estimate_latency, tune_theta};
use nilvara_types::{Parameters, Profile};

fn main() {
    println!(
        "| profile | θ | lowest hash rate | support | prepared to final | with a silent attacker | median final |"
    );
    for profile in Profile::ALL {
        let mut tuned = profile.to_parameters();
        tune_theta(&mut tuned);
        for vote_theta in [0.1, 0.2, 0.3, 0.5, 0.7, tuned.vote_theta] {
            let parameters = Parameters { vote_theta, ..profile.to_parameters() };
            let conditions = NetworkConditions::from_parameters(&parameters);
            let [honest, silent] = [0.0, parameters.attacker_share]
                .map(|silent_share| estimate_latency(&parameters, NetworkConditions { silent_share, ..conditions }));
            println!(
                "| {profile} | {vote_theta} | {:.0}% | {:.0} | {:.2} | {:.2} | {:.2} |",
                VoteBound::new(&parameters).get_min_rate_share() * 100.0,
                honest.required_support,
                honest.confirmation_seconds,
                silent.confirmation_seconds,
                honest.median_finality_seconds,
            );
        }
    }
}
