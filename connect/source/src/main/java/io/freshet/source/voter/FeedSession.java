package io.freshet.source.voter;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.FeedPace;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one replica the committed entries, or an image of the state if it asks for one. */
final class FeedSession implements Link.Listener<FeedProtocol.Request> {
    /** A replica asks its peers for their past before it comes back for what follows the copy. */
    private static final Duration PIN_AFTER_COPY = Duration.ofSeconds(10);

    private final Env env;
    private final Link<FeedProtocol.Reply> link;
    private final ReplicatedGroup<?> group;
    private final EntryWindow window;
    private final Supplier<DatabaseImage> images;
    private final Feeds feeds;
    private final FeedPace pace;
    /** Where the replica's log will stand after what has been sent, while it is following. */
    private @Nullable LogPoint sent;

    private @Nullable DatabaseImage copying;
    private boolean encoding;

    /** Whether this node is known to have led since the replica began to follow, and has yet to tell it that it is level. */
    private boolean owesLevel;

    private boolean closed;

    FeedSession(
            Env env,
            Link<FeedProtocol.Reply> link,
            ReplicatedGroup<?> group,
            EntryWindow window,
            Supplier<DatabaseImage> images,
            Feeds feeds) {
        this.feeds = feeds;
        this.env = env;
        this.link = link;
        this.group = group;
        this.window = window;
        this.images = images;
        this.pace = new FeedPace(env, link.peer(), this::sendEntries);
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        link.close();
        onClosed();
    }

    @Override
    public void onMessage(FeedProtocol.Request request) {
        if (request instanceof FeedProtocol.Witness(LogPoint furthest)) {
            feeds.onWitness(link.peer(), furthest);
        }
        if (feeds.isWithheld()) {
            return;
        }
        switch (request) {
            case FeedProtocol.Witness _ -> {}
            case FeedProtocol.Synced(long sequence) -> {
                if (sent != null && sequence <= sent.sequence()) {
                    feeds.onSynced(sequence);
                }
            }
            case FeedProtocol.Replayed report -> feeds.onReplayed(link.peer(), report);
            case FeedProtocol.Follow follow -> follow(follow.from());
            case FeedProtocol.Tail tail -> follow(tail.from());
            case FeedProtocol.Past _, FeedProtocol.Extent _ -> refuse();
            case FeedProtocol.Copy _ -> {
                copying = images.get();
                window.pin();
                sendImage();
            }
        }
    }

    @Override
    public void onWritable() {
        sendImage();
        sendEntries();
    }

    @Override
    public void onClosed() {
        closed = true;
        sent = null;
        endCopy();
    }

    void sendEntries() {
        if (feeds.isWithheld()) {
            return;
        }
        while (sent != null && !sent.equals(window.last()) && link.isWritable() && pace.isDue()) {
            if (!window.continuesFrom(sent)) {
                refuse();
                return;
            }
            List<CommittedEntry> entries = window.after(sent.sequence(), FeedProtocol.MESSAGE_BYTES);
            sent = entries.getLast().point();
            link.send(new FeedProtocol.Entries(entries));
            pace.sent(entries, window.last().sequence());
        }
        if (window.last().equals(sent)) {
            pace.noteLevel();
        }
        if (owesLevel && feeds.isUndoubted() && window.last().equals(sent)) {
            owesLevel = false;
            link.send(new FeedProtocol.Level());
        }
    }

    private void follow(LogPoint from) {
        if (window.continuesFrom(from)) {
            sent = from;
            link.send(new FeedProtocol.Entries(List.of()));
            sendEntries();
            group.readBarrier(leading -> {
                owesLevel = leading;
                sendEntries();
            });
        } else {
            refuse();
        }
    }

    /** A replica that is refused may give up its state, so a deposed primary, which may be behind it, must not. */
    private void refuse() {
        sent = null;
        group.readBarrier(leading -> {
            if (leading) {
                link.send(new FeedProtocol.Unavailable());
            }
        });
    }

    private void sendImage() {
        DatabaseImage image = copying;
        if (image == null || encoding || !link.isWritable()) {
            return;
        }
        encoding = true;
        env.<Optional<byte[]>>offload(() -> Optional.ofNullable(image.nextPiece()), piece -> {
            if (piece.isPresent()) {
                pace.beforeImagePiece(piece.get().length, () -> {
                    encoding = false;
                    link.send(new FeedProtocol.ImagePart(piece.get()));
                    sendImage();
                });
            } else if (!closed) {
                encoding = false;
                link.send(new FeedProtocol.ImageEnd());
                endCopy();
            }
        });
    }

    private void endCopy() {
        if (copying != null) {
            copying = null;
            env.schedule(PIN_AFTER_COPY, window::unpin);
        }
    }
}
