package io.freshet.store;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Feed;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at copying a view that stands still from one shard to another. It follows the first as a mirror would, and
 * fills the second as a run would. A fill must say its moment and its number of pieces first, so the rows are read twice.
 */
final class ViewCopy {
    private static final int COUNTING = 1;
    private static final int SENDING = 2;
    private static final long NO_RUN = 0;

    private final Env env;
    private final long view;
    private final List<String> newHome;
    private final Consumer<Boolean> onEnd;
    private final LeaderLink<Feed.Request, Feed.Event> feed;
    private @Nullable Fill fill;
    private boolean isShown;
    private int counted;
    private int unconsumed;
    private boolean hasEnded;

    /** {@code onEnd} is told true if the view was copied or never can be, and false if another try may do. */
    ViewCopy(Env env, long view, List<String> oldHome, List<String> newHome, Consumer<Boolean> onEnd) {
        this.env = env;
        this.view = view;
        this.newHome = newHome;
        this.onEnd = onEnd;
        this.feed = new LeaderLink<>(env, oldHome, Feed.PROTOCOL, new Reader());
    }

    void close() {
        hasEnded = true;
        feed.close();
        if (fill != null) {
            fill.link.close();
        }
    }

    private void end(boolean isFinal) {
        if (!hasEnded) {
            close();
            onEnd.accept(isFinal);
        }
    }

    /** The old home sends more only once the new one has taken all so far. */
    private void consume() {
        for (; unconsumed > 0 && (fill == null || fill.unanswered == 0); unconsumed--) {
            feed.send(new Feed.Consumed());
        }
    }

    private final class Reader implements LeaderLink.Listener<Feed.Event> {
        @Override
        public void onConnected(String leader) {
            feed.send(new Feed.Follow(COUNTING, view, 0));
            feed.send(new Feed.Confirm());
        }

        @Override
        public void onMessage(Feed.Event event) {
            switch (event) {
                case Feed.Bulk(List<Feed.Item> items) -> {
                    items.forEach(this::read);
                    unconsumed++;
                    consume();
                }
                case Feed.Confirmed _ -> {
                    // A view that has anything to show has begun to by now.
                    if (!isShown) {
                        end(true);
                    }
                }
                case Feed.Step _, Feed.Paused _, Feed.Ahead _ -> {}
            }
        }

        @Override
        public void onDisconnected() {
            end(false);
        }

        private void read(Feed.Item item) {
            if (hasEnded) {
                return;
            }
            if (fill != null) {
                if (item.handle() == SENDING) {
                    fill.pass(item);
                }
            } else if (item instanceof Feed.Reset) {
                isShown = true;
            } else if (item instanceof Feed.Piece) {
                counted++;
            } else if (item instanceof Feed.Advance advance) {
                feed.send(new Feed.Unfollow(COUNTING));
                fill = new Fill(advance.moment());
            }
        }
    }

    private final class Fill implements LeaderLink.Listener<Publishing.Reply> {
        private final Moment moment;
        private final LeaderLink<Publishing.Request, Publishing.Reply> link;
        private Result.@Nullable Granted lease;
        private int sent;
        private int unanswered;

        Fill(Moment moment) {
            this.moment = moment;
            this.link = new LeaderLink<>(env, newHome, Publishing.PROTOCOL, this);
        }

        @Override
        public void onConnected(String leader) {
            submit(new Command.Acquire(NO_RUN, 0, List.of(new Command.Claim(new long[] {view}, null, null))));
        }

        @Override
        public void onMessage(Publishing.Reply reply) {
            if (reply instanceof Publishing.Answer answer) {
                unanswered--;
                proceed(answer.result());
            }
        }

        @Override
        public void onDisconnected() {
            end(false);
        }

        /** Closing the session ends the lease. */
        private void proceed(Result result) {
            switch (result) {
                case Result.Granted granted -> {
                    lease = granted;
                    if (granted.versions()[0] < moment.seq()) {
                        feed.send(new Feed.Follow(SENDING, view, 0));
                    } else {
                        submit(new Command.Release(granted.token()));
                        end(true);
                    }
                }
                case Result.Applied _ -> {
                    if (sent > counted && unanswered == 0) {
                        end(true);
                    }
                    consume();
                }
                case Result.NoRoom _, Result.Unfit _, Result.OffSchedule _, Result.NegativeCount _ -> end(true);
                case Result.Contested _, Result.Fenced _, Result.OutOfOrder _, Result.AlreadyApplied _ -> end(false);
            }
        }

        /** The last piece has no rows, and is sent only if the others were those of the expected moment. */
        void pass(Feed.Item item) {
            if (item instanceof Feed.Piece piece && sent < counted) {
                apply(List.of(new ViewDelta(view, piece.rows())));
            } else if (item instanceof Feed.Advance advance && advance.moment().equals(moment) && sent == counted) {
                apply(List.of());
            } else if (sent <= counted && !(item instanceof Feed.Reset || item instanceof Feed.Closed)) {
                end(false);
            }
        }

        private void apply(List<ViewDelta> deltas) {
            Result.Granted granted = Check.notNull(lease, "the lease");
            submit(new Command.Apply(
                    granted.token(), granted.versions()[0], moment, true, sent++, counted + 1, deltas, true));
        }

        private void submit(Command command) {
            link.send(new Publishing.Submit(unanswered++, command));
        }
    }
}
