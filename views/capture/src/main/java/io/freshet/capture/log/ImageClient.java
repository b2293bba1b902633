package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Saves a source's log for a backup, or loads one into a source that is on hold. It has one request at a time, from any thread. */
public final class ImageClient implements AutoCloseable {
    private final Env env;
    private final LeaderLink<CaptureProtocol.Request, CaptureProtocol.Reply> link;
    private CaptureProtocol.@Nullable Request asked;
    private CompletableFuture<CaptureProtocol.Reply> answer = new CompletableFuture<>();
    private boolean hasImage;
    private boolean hasLostImage;

    /** On the loop. */
    public ImageClient(Env env, SourceDef source) {
        this.env = env;
        this.link = CaptureProtocol.connect(env, source, new Session());
    }

    /** The next piece of an image that the first call takes. It fails if the leader changes after that. */
    public CompletableFuture<SavedLog> save() {
        return ask(new CaptureProtocol.Save()).thenApply(reply -> ((CaptureProtocol.Saved) reply).piece());
    }

    /** It ends once a quorum has the piece. */
    public CompletableFuture<?> load(SavedLog piece) {
        return ask(new CaptureProtocol.Load(piece));
    }

    @Override
    public void close() {
        env.execute(link::close);
    }

    private CompletableFuture<CaptureProtocol.Reply> ask(CaptureProtocol.Request request) {
        CompletableFuture<CaptureProtocol.Reply> reply = new CompletableFuture<>();
        env.execute(() -> {
            asked = request;
            answer = reply;
            send();
        });
        return reply;
    }

    private void send() {
        if (hasLostImage) {
            answer.completeExceptionally(
                    new SqlException(SqlState.CONNECTION_FAILURE, "its capture nodes have changed their leader"));
        } else if (asked != null) {
            link.send(asked);
        }
    }

    private final class Session implements LeaderLink.Listener<CaptureProtocol.Reply> {
        @Override
        public void onConnected(String leader) {
            send();
        }

        @Override
        public void onMessage(CaptureProtocol.Reply reply) {
            if (reply instanceof CaptureProtocol.Saved || reply instanceof CaptureProtocol.Loaded) {
                hasImage = reply instanceof CaptureProtocol.Saved;
                asked = null;
                answer.complete(reply);
            }
        }

        @Override
        public void onDisconnected() {
            hasLostImage = hasImage;
        }
    }
}
