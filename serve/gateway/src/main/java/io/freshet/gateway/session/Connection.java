package io.freshet.gateway.session;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.copy.CopyException;
import io.freshet.gateway.net.Listener;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Frontend;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.Transaction;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An authenticated client's connection: takes its messages in order, and recovers from errors as the protocol says. */
final class Connection extends SimpleChannelInboundHandler<Frontend.Request> {
    private static final SqlError CANCELED =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    private static final SqlError TERMINATED =
            new SqlError(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    private static final SqlError DISCONNECTED = new SqlError(SqlState.CONNECTION_FAILURE, "the client has gone");
    private static final SqlError IDLE_TOO_LONG = new SqlError(
            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "terminating connection due to idle-in-transaction timeout");

    private static final SqlError DISMISSED = new SqlError(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because this gateway is letting clients go",
            "Nothing that was sent after the last answer has been run. Connect to another gateway.");

    private static final SqlError NO_DISK = new SqlError(
            SqlState.DISK_FULL,
            Transaction.NOT_KEPT.message(),
            "Nothing was committed. Free some space on the gateway's machine, or use smaller transactions.");

    private final SqlServer home;
    private final SqlServer.Places places;
    private final Channel channel;
    private final Activity activity;

    /** These belong to the loop that has the connection. */
    private volatile Session session;

    private SimpleProtocol simple;
    private ExtendedProtocol extended;
    private PreparedCommit quick;

    /** Owns the waits between messages. Cancelling it ends the session. */
    private Job life;

    /** After an error in the extended protocol, everything up to the next Sync is ignored. */
    private boolean skipping;

    /** Whether the last message that was served ended a transaction, so that the next is none that has to be run again. */
    private boolean followsAnswer;

    private boolean gone;
    private volatile boolean terminated;
    private @Nullable SqlServer destination;

    Connection(
            SqlServer server, SqlServer.Places places, Channel channel, Output output, User user, Settings settings) {
        this.home = server;
        this.places = places;
        this.channel = channel;
        output.sendDirectlyIfPlain();
        activity = new Activity(
                server.directory().newPid(),
                user.login(),
                endsOf(channel, server),
                server.cluster().env().wallMicros(),
                () -> settings.get(Setting.APPLICATION_NAME));
        Inbox inbox = new Inbox(channel, server.pauses().lookedNanos());
        settle(new Session(server, new SessionFacts(server, inbox, output, user, settings, activity)));
    }

    void start() {
        Backend.backendKey(
                session.output.buffer(), activity.pid(), home.directory().add(activity, this::signal));
        session.readyForQuery();
        run();
        var _ = channel.closeFuture().addListener(_ -> onClosed());
    }

    private static Activity.Ends endsOf(Channel channel, SqlServer server) {
        return channel.remoteAddress() instanceof InetSocketAddress client
                        && channel.localAddress() instanceof InetSocketAddress own
                ? new Activity.Ends(
                        client.getAddress().getHostAddress(),
                        client.getPort(),
                        own.getAddress().getHostAddress(),
                        own.getPort(),
                        server.tls().isPresent())
                : new Activity.Ends("", 0, "", 0, false);
    }

    /** A statement that is running ends first, so that its client is told if its commit may have landed. */
    private void signal(boolean terminate, Runnable then) {
        if (terminate) {
            terminated = true;
        }
        Session now = session;
        now.cluster.env().execute(() -> {
            if (!now.equals(session)) {
                signal(terminate, then);
                return;
            }
            if (terminate) {
                if (!now.isRunning()) {
                    life.cancel(TERMINATED);
                }
                now.end(TERMINATED);
            } else {
                now.cancel(CANCELED);
            }
            then.run();
        });
    }

    private void settle(Session here) {
        session = here;
        StatementRunner runner = new StatementRunner(here);
        simple = new SimpleProtocol(here, runner);
        extended = new ExtendedProtocol(here, runner);
        quick = new PreparedCommit(here, this::afterQuickCommit);
        life = new Job(here.cluster.env());
    }

    /** Serves requests until the session ends, or belongs on another loop. */
    private void run() {
        var _ = Futures.repeat(this::next).whenComplete((_, failure) -> {
            SqlServer target = destination;
            destination = null;
            if (target == null) {
                end(failure);
            } else {
                moveTo(target);
            }
        });
    }

    /** A client may have sent a write and gone while no loop watched its socket, so the new one looks before it serves. */
    private void moveTo(SqlServer target) {
        Env loop = target.cluster().env();
        places.mover()
                .move(
                        channel,
                        loop,
                        () -> {
                            settle(session.movedTo(target));
                            target.cluster().meters().moves().increment();
                            if (gone) {
                                onClosed();
                            }
                            loop.afterNextPoll(this::run);
                        },
                        () -> end(null));
    }

    private boolean wantsToMove() {
        destination = isAtRest() ? betterServer() : null;
        return destination != null;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing their parts would only take longer.
    private @Nullable SqlServer betterServer() {
        SqlServer wanted = home;
        if (session.habit.isWriter()) {
            wanted = places.writers().apply(activity.pid());
        } else if (session.habit.isReader()) {
            wanted = places.readers().apply(activity.pid());
        }
        return wanted != session.server ? wanted : null;
    }

    /** Whether the session could move or end now, and leave nothing half done. */
    private boolean isAtRest() {
        return !skipping && session.canMove();
    }

    private CompletableFuture<Boolean> next() {
        life.checkpoint();
        SqlError failure = quick.takeFailure();
        if (failure != null) {
            return recover(failure.toException(), true).thenCompose(_ -> proceed());
        }
        if (terminated) {
            throw TERMINATED.toException();
        }
        boolean mayBeQuick = followsAnswer && isAtRest();
        followsAnswer = false;
        if (mayBeQuick && quick.tryStart()) {
            return Futures.againAfter(session.inbox.await(life));
        }
        Frontend.Request request = session.inbox.poll();
        if (request != null && session.habit.endsReading(request) && wantsToMove()) {
            session.inbox.putBack(List.of(request));
            return Futures.stop();
        }
        if (request == null && Listener.isDismissed(channel) && isAtRest()) {
            throw DISMISSED.toException();
        }
        return switch (request) {
            case null -> wantsToMove() ? Futures.stop() : Futures.againAfter(awaitRequest());
            case Frontend.Terminate _ -> Futures.stop();
            case Frontend.Garbled(SqlException error) -> throw error;
            default ->
                skipping && !(request instanceof Frontend.Sync)
                        ? Futures.again()
                        : serve(request).thenCompose(_ -> proceed());
        };
    }

    private CompletableFuture<Done> serve(Frontend.Request request) {
        if (request instanceof Frontend.Extended || request instanceof Frontend.Sync) {
            session.rerun.markIfIdle();
            session.rerun.record(request);
        } else {
            session.rerun.forget();
        }
        if (isSimple(request) && session.transactions.hasQueuedWrites()) {
            // They are the extended protocol's. If one fails, the query is among what is skipped up to the Sync.
            return session.step(session.transactions::settle)
                    .thenApply(_ -> true)
                    .exceptionallyCompose(failure -> recover(failure, false).thenApply(_ -> false))
                    .thenCompose(succeeded -> succeeded ? serve(request) : Futures.done());
        }
        return Futures.attempt(() -> handle(request))
                .exceptionallyCompose(
                        failure -> recover(failure, isSimple(request) || request instanceof Frontend.Sync));
    }

    private static boolean isSimple(Frontend.Request request) {
        return request instanceof Frontend.Query || (request instanceof Frontend.Refused refused && refused.simple());
    }

    private CompletableFuture<Done> awaitRequest() {
        CompletableFuture<Done> arrival = session.inbox.await(life);
        long patience = session.settings.idleInTransactionMillis();
        if (patience == 0 || !session.transactions.inBlock()) {
            return arrival;
        }
        Timer timer = session.cluster.env().schedule(Duration.ofMillis(patience), () -> life.cancel(IDLE_TOO_LONG));
        return Futures.andFinally(arrival, timer::cancel);
    }

    private CompletableFuture<Boolean> proceed() {
        return terminated || session.transactions.hasQueuedWrites()
                ? Futures.again()
                : Futures.againAfter(session.output.room(life));
    }

    private CompletableFuture<Done> handle(Frontend.Request request) {
        session.requestMicros = session.cluster.env().wallMicros();
        return switch (request) {
            case Frontend.Query query -> simple.query(query.sql());
            case Frontend.Extended message -> session.step(job -> extended.handle(job, message));
            case Frontend.Sync _ -> {
                skipping = false;
                yield session.step(session.transactions::sync).thenApply(done -> {
                    answer();
                    return done;
                });
            }
            case Frontend.Refused refused -> throw refused.error();
            // The rest of a COPY that has failed is dropped, as the protocol says.
            case Frontend.CopyData _, Frontend.CopyDone _, Frontend.CopyFail _ -> Futures.done();
            case Frontend.Terminate _, Frontend.Garbled _ -> throw new IllegalStateException("ends the session");
        };
    }

    /** Queued writes came before the request that failed, so their replies, or their error, come first. */
    private CompletableFuture<Done> recover(Throwable failure, boolean endsWithReady) {
        life.checkpoint();
        if (terminated) {
            return CompletableFuture.failedFuture(failure);
        }
        return session.step(session.transactions::settle)
                .handle((_, earlier) -> earlier != null ? earlier : failure)
                .thenCompose(first -> session.rerun.outlastAbsence(
                        first, () -> session.rerun.isCommitAhead() || (!endsWithReady && session.rerun.isMoreToCome())))
                .thenApply(first -> {
                    if (session.rerun.rewind(first)) {
                        return Done.DONE;
                    }
                    session.rerun.forget();
                    report(Backend.Severity.ERROR, first);
                    session.cluster.meters().errors().increment();
                    session.transactions.abort();
                    if (endsWithReady) {
                        answer();
                    } else {
                        skipping = true;
                        session.output.flush();
                    }
                    return Done.DONE;
                });
    }

    private void answer() {
        session.readyForQuery();
        followsAnswer = true;
    }

    private void report(Backend.Severity severity, Throwable failure) {
        if (Futures.cause(failure) instanceof CopyException copy) {
            Backend.report(session.output.buffer(), severity, copy.error(), copy.place());
        } else {
            SqlError error = Futures.toError(failure);
            Backend.report(
                    session.output.buffer(), severity, error.equals(Transaction.NOT_KEPT) ? NO_DISK : error, null);
        }
    }

    private void end(@Nullable Throwable failure) {
        if (session.transactions.hasQueuedWrites()) {
            session.output.cut(0);
        }
        session.transactions.rollback();
        session.portals.closeAll();
        session.rerun.forget();
        session.prepared.clear();
        session.inbox.close();
        session.settings.close();
        session.server.directory().remove(activity);
        if (failure != null && !gone) {
            report(Backend.Severity.FATAL, session.facts.unanswered().ofSession(failure));
        }
        session.output.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frontend.Request request) {
        session.inbox.add(request);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        session.inbox.noteEndOfRead(
                session.server.pauses().lookedNanos(), session.cluster.env().nanoTime());
        if (!quick.isRunning() && !startsQuickCommit()) {
            session.inbox.announce();
        }
        session.presence.watch();
    }

    /** The loop of requests sleeps through such a commit, unless there is more for it to do afterwards. */
    private boolean startsQuickCommit() {
        return session.isAwaitingRequest() && isAtRest() && quick.tryStart();
    }

    private void afterQuickCommit(boolean succeeded) {
        boolean maySleepOn = succeeded
                && !terminated
                && (session.inbox.isEmpty()
                        ? !Listener.isDismissed(channel) && betterServer() == null
                        : startsQuickCommit());
        if (!maySleepOn) {
            session.inbox.wake();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        session.output.writabilityChanged();
    }

    /** This can't wait for {@code channelInactive}, which comes after the turn in which writes are passed on. */
    private void onClosed() {
        gone = true;
        life.cancel(DISCONNECTED);
        session.end(DISCONNECTED);
    }
}
