package io.freshet.source.client;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.LostCommits.LossAccepted;
import io.freshet.source.wire.ProbeProtocol;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes an operator's {@link ProbeProtocol.AcceptLoss} to a source's primary, and to the next if that is lost. */
public final class LossAcceptance implements LeaderLink.Listener<ProbeProtocol.Reply> {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final LeaderLink<ProbeProtocol.Request, ProbeProtocol.Reply> link;
    private final Timer deadline;
    private final Consumer<Optional<LossAccepted>> callback;

    public LossAcceptance(Env env, String source, Consumer<Optional<LossAccepted>> callback) {
        this.callback = callback;
        this.deadline = env.schedule(PATIENCE, () -> end(Optional.empty()));
        this.link = new LeaderLink<>(env, env.config().sourceVoters(source), ProbeProtocol.PROTOCOL, this);
    }

    @Override
    public void onConnected(String leader) {
        link.send(new ProbeProtocol.AcceptLoss());
    }

    @Override
    public void onMessage(ProbeProtocol.Reply reply) {
        if (reply instanceof ProbeProtocol.LossAccepted accepted) {
            end(Optional.of(new LossAccepted(accepted.wasAny(), accepted.refusal())));
        }
    }

    private void end(Optional<LossAccepted> outcome) {
        deadline.cancel();
        link.close();
        callback.accept(outcome);
    }
}
