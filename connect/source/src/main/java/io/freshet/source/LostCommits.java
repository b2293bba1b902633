package io.freshet.source;

import io.freshet.core.SqlError;
import io.freshet.runtime.Env;
import io.freshet.source.client.LossAcceptance;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator's way to give up the commits that gateways have seen, and a source's log lacks. */
public final class LostCommits {
    private LostCommits() {}

    /**
     * The primary's answer.
     *
     * @param wasAny whether the source had stopped for such commits
     * @param refusal why it still takes no requests, if it doesn't
     */
    public record LossAccepted(boolean wasAny, @Nullable SqlError refusal) {}

    /** The callback runs once, with nothing if no primary has answered in time.  */
    public static void accept(Env env, String source, Consumer<Optional<LossAccepted>> callback) {
        var _ = new LossAcceptance(env, source, callback);
    }
}
