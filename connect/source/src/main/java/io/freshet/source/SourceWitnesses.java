package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.source.client.PrimaryWitness;
import io.freshet.source.client.PrimaryWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** What one gateway has seen of each built-in source's log. A source whose log lacks that stops. */
public final class SourceWitnesses {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Map<String, PrimaryWitness> bySource = new ConcurrentSkipListMap<>();

    private SourceWitnesses() {}

    /** Testifies from this loop, for as long as it lives. */
    public static SourceWitnesses start(Env env) {
        SourceWitnesses witnesses = new SourceWitnesses();
        witnesses.testify(env);
        env.every(PERIOD, () -> witnesses.testify(env));
        return witnesses;
    }

    /** A writer for any loop of the gateway. A source trusts that it has no others. */
    public SourceWriter writer(Env loop, String source) {
        return new PrimaryWriter(loop, source, witnessOf(source)::note);
    }

    private PrimaryWitness witnessOf(String source) {
        return bySource.computeIfAbsent(source, PrimaryWitness::new);
    }

    private void testify(Env env) {
        env.config().sources().forEach(this::witnessOf);
        bySource.values().forEach(witness -> witness.testify(env));
    }
}
