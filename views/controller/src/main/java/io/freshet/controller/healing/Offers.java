package io.freshet.controller.healing;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The offers that a voter of the controller has lately had. Each voter gets them all, so none is logged. */
public final class Offers {
    private static final int PERIODS_VALID = 3;

    private record Made(Offer offer, long nanos) {}

    private final Env env;
    private final Map<String, Made> byMachine = new TreeMap<>();

    public Offers(Env env) {
        this.env = env;
        Calls.serve(env.network(), Offer.PROTOCOL, (offer, reply) -> {
            byMachine.put(offer.machine(), new Made(offer, env.nanoTime()));
            reply.accept(new Offer.Noted());
        });
    }

    /** For an agent: goes on making whatever offer {@code survey} gives, which runs on another thread. */
    public static void keepMaking(Env env, Supplier<Optional<Offer>> survey) {
        if (env.config().get(ClusterSetting.REPLACE_AFTER).isPositive()) {
            make(env, survey, new TreeMap<>());
        }
    }

    List<Offer> standing() {
        long valid = PERIODS_VALID * Offer.period(env.config()).toNanos();
        byMachine.values().removeIf(made -> env.nanoTime() - made.nanos > valid);
        return byMachine.values().stream().map(Made::offer).toList();
    }

    /** The voters are looked up each time, since three may become five. */
    private static void make(
            Env env, Supplier<Optional<Offer>> survey, Map<String, CallClient<Offer, Offer.Noted>> voters) {
        Duration period = Offer.period(env.config());
        env.config()
                .names(Role.CONTROLLER)
                .forEach(name -> voters.computeIfAbsent(name, _ -> new CallClient<>(env, name, Offer.PROTOCOL)));
        env.offload(survey, found -> {
            found.ifPresent(offer -> voters.values()
                    .forEach(voter -> voter.call(offer, period.multipliedBy(PERIODS_VALID), outcome -> {
                        if (!(outcome instanceof Outcome.Done)) {
                            voter.close();
                        }
                    })));
            env.schedule(period, () -> make(env, survey, voters));
        });
    }
}
