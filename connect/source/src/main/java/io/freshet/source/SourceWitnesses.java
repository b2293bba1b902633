package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.source.client.PrimaryWitness;
import io.freshet.source.client.PrimaryWriter;
import io.freshet.source.client.SavedBookmarks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What one gateway has seen of each built-in source's log. A source whose log lacks that stops. */
public final class SourceWitnesses {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private static final Duration SAVING_PERIOD = Duration.ofMillis(100);

    private final Env env;
    private final Map<String, PrimaryWitness> bySource = new ConcurrentSkipListMap<>();

    private SourceWitnesses(Env env) {
        this.env = env;
    }

    /** Testifies from this loop, for as long as it lives. */
    public static SourceWitnesses start(Env env) {
        SourceWitnesses witnesses = new SourceWitnesses(env);
        SavedBookmarks file = new SavedBookmarks(env);
        file.entries().forEach(entry -> witnesses.of(entry.source()).inherit(entry));
        witnesses.testify();
        env.every(PERIOD, witnesses::testify);
        env.every(SAVING_PERIOD, () -> file.offer(witnesses::toSave));
        return witnesses;
    }

    /** A writer for any loop of the gateway. A source trusts that it has no others. */
    public SourceWriter writer(Env loop, String source) {
        return new PrimaryWriter(loop, source, of(source)::note);
    }

    /** A source's lives as its primary last told them, or null if none has yet. Any thread may ask. */
    public @Nullable Lives lives(String source) {
        return of(source).lives();
    }

    /** Gives what tells whether {@link #lives} are from after now. */
    public BooleanSupplier askAgain(String source) {
        PrimaryWitness witness = of(source);
        long round = witness.nextRound();
        return () -> witness.isAnswered(round);
    }

    private PrimaryWitness of(String source) {
        return bySource.computeIfAbsent(source, name -> new PrimaryWitness(env, name));
    }

    private void testify() {
        env.config().sources().forEach(this::of);
        bySource.values().forEach(PrimaryWitness::testify);
    }

    private List<SavedBookmarks.Entry> toSave() {
        return bySource.values().stream()
                .map(PrimaryWitness::toSave)
                .filter(entry -> !entry.seen().isEmpty())
                .toList();
    }
}
