package io.freshet.source.replica;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseLoader;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the primary's tables for a replica that trusts its log but not its own tables. The log goes on meanwhile. */
final class Recopy implements LeaderLink.Listener<FeedProtocol.Reply>, MapOwner {
    private final Storage storage;
    private final Runnable onCopied;
    private final LeaderLink<FeedProtocol.Request, FeedProtocol.Reply> primary;
    private DatabaseLoader loader = new DatabaseLoader(Database.Use.REPLICA);
    private @Nullable Database copied;

    Recopy(Env env, Storage storage, Runnable onCopied) {
        String source = Check.notNull(env.self().source(), "the replica's source");
        this.storage = storage;
        this.onCopied = onCopied;
        this.primary = new LeaderLink<>(env, env.config().sourceVoters(source), FeedProtocol.PROTOCOL, this);
    }

    /** Null until the whole image has come. */
    @Nullable
    Database copied() {
        return copied;
    }

    void close() {
        primary.close();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        loader.forEachMap(visitor);
    }

    @Override
    public void onConnected(String leader) {
        loader = new DatabaseLoader(Database.Use.REPLICA);
        primary.send(new FeedProtocol.Copy());
    }

    @Override
    public void onMessage(FeedProtocol.Reply reply) {
        if (reply instanceof FeedProtocol.ImagePart(byte[] piece)) {
            loader.accept(piece);
            storage.noteWritten(piece.length);
            if (!storage.hasRoom()) {
                primary.setReading(false);
                storage.whenRoom(() -> primary.setReading(true));
            }
        } else if (reply instanceof FeedProtocol.ImageEnd) {
            copied = loader.finish();
            close();
            onCopied.run();
        }
    }
}
