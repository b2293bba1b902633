package io.freshet.mirror.delivery;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Watcher;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The subscribers of one view. A step costs its changed rows and the subscribers it is sent to, not the others. */
final class Audience implements Watcher {

    private final Env env;
    private final FollowedView view;
    private final Map<Filter, Topic> topics = new LinkedHashMap<>();
    private final Map<KeyColumns, Router> routers = new LinkedHashMap<>();
    private final StepBudget budget;
    private final SlowLane slowLane;
    private final FirstScans firstScans;
    private final Resumptions resumptions;
    private final FanOut fanOut;
    private final List<Topic> changed = new ArrayList<>();

    /** While the loop is short of time, the topics that may hold steps back, up to {@link #published}. Otherwise null. */
    private @Nullable List<Topic> holding;

    /** The pieces of the present step, for the slow lane. */
    private final List<RowBatch> pieces = new ArrayList<>();
    /** Those who get the next new frontier even if it brings them no row. */
    private final Set<Subscriber> due = new LinkedHashSet<>();
    /** The first updates made at the view's present moment, for the many who connect together. */
    private final Map<Start, SharedAnswer> firstUpdates = new HashMap<>();

    /** The last step that its subscribers have been sent, unless they are slowed. */
    private volatile @Nullable Moment published;

    private @Nullable Moment quietMoment;
    private Mailbox.@Nullable Entry quiet;

    /** What a subscriber already has: nothing, or the rows of some definition of the view at a frontier. */
    record Start(Filter filter, long definition, @Nullable Frontier after) {}

    Audience(Env env, FollowedView view, FanOut fanOut) {
        this.fanOut = fanOut;
        this.env = env;
        this.view = view;
        this.budget = new StepBudget(new WasteBudget(env.nanoTime()));
        this.firstScans = new FirstScans(env);
        this.resumptions = new Resumptions(env);
        this.slowLane = new SlowLane(env, budget.waste());
    }

    /** Any thread may ask. */
    @Nullable
    Moment published() {
        return published;
    }

    FollowedView view() {
        return view;
    }

    /** Adds a subscriber, whose first update is the answer to this query. */
    void join(Subscriber subscriber, Start start, Supplier<Query> query, Moment moment) {
        Topic topic = topics.computeIfAbsent(start.filter, this::openTopic);
        release(topic);
        topic.add(subscriber);
        subscriber.setTopic(topic);
        SharedAnswer known = firstUpdates.get(start);
        if (known == null || !known.isNamedAs(moment) || !known.alsoTo(subscriber)) {
            firstUpdates.put(start, SharedAnswer.send(workFor(start, query.get()), moment, List.of(subscriber)));
        }
    }

    private SharedAnswer.Work workFor(Start start, Query first) {
        if (start.after == null && FirstScans.suits(first)) {
            return isWanted -> firstScans.order(first, isWanted);
        }
        return start.after != null && start.definition == view.ref().id() && Resumptions.suits(first)
                ? isWanted -> resumptions.order(first, isWanted)
                : isWanted -> first.run(env, isWanted);
    }

    /** Says whether a subscriber who resumes must wait for a pass that it can share. It will then be started again. */
    boolean parksResuming(Subscriber subscriber, Query first) {
        return Resumptions.suits(first) && resumptions.parks(subscriber);
    }

    /** Says whether a new subscriber must wait for a scan that it can share. It will then be started again. */
    boolean parks(Subscriber subscriber, Query first) {
        return FirstScans.suits(first) && firstScans.parks(subscriber);
    }

    void leave(Subscriber subscriber, Topic topic) {
        due.remove(subscriber);
        if (topic.remove(subscriber)) {
            closeTopic(topic);
            slowLane.remove(topic);
        }
    }

    private void closeTopic(Topic topic) {
        if (topics.remove(topic.filter(), topic)) {
            routers.computeIfPresent(topic.filter().keyColumns(), (_, router) -> {
                router.remove(topic);
                return router.isEmpty() ? null : router;
            });
        }
    }

    void setDue(Subscriber subscriber, boolean isDue) {
        if (isDue) {
            due.add(subscriber);
        } else {
            due.remove(subscriber);
        }
    }

    /** Sends what the topic has held back. That must come before anything else is sent to its subscribers. */
    void release(Topic topic) {
        if (topic.isHolding()) {
            topic.release(Check.notNull(published, "the moment of a held step"), env.nanoTime());
        }
    }

    private void releaseAll() {
        List<Topic> all = holding;
        holding = null;
        if (all != null) {
            all.forEach(this::release);
        }
    }

    private void pauseIfShortOfTime(long now) {
        long wait = holding == null ? fanOut.pauseNanos(now) : 0;
        if (wait > 0) {
            holding = new ArrayList<>();
            env.schedule(Duration.ofNanos(wait), this::endPause);
        }
    }

    private void endPause() {
        Moment moment = published;
        if (holding != null && moment != null) {
            long now = env.nanoTime();
            releaseAll();
            tellDue(moment, now);
            fanOut.spend(now, env.nanoTime());
        }
    }

    private void publish(Topic topic, Moment moment, long now) {
        boolean wasHolding = topic.isHolding();
        if (holding == null || !topic.pause()) {
            release(topic);
            topic.publish(env, moment, now, budget);
        } else if (!wasHolding) {
            holding.add(topic);
        }
    }

    private void tellDue(Moment moment, long now) {
        for (Subscriber subscriber : due.toArray(Subscriber[]::new)) {
            if (!subscriber.hasReached(moment)
                    && !subscriber.isSlowed()
                    && (holding == null || !subscriber.takesMergedSteps())) {
                subscriber.send(quietUpdate(moment), moment, now);
            }
        }
    }

    /** The update that brings this moment and no rows. */
    Mailbox.Entry quietUpdate(Moment moment) {
        if (quiet == null || !moment.equals(quietMoment)) {
            quietMoment = moment;
            quiet = Mailbox.Entry.of(new Update(moment, List.of(), Update.UNTIMED, true));
        }
        return quiet;
    }

    @Override
    public void onChanges(RowBatch changes) {
        if (changed.isEmpty()) {
            budget.nextStep();
        }
        budget.nextPiece(changes.byteSize());
        budget.waste().refill(env.nanoTime());
        pieces.add(changes);
        for (Router router : routers.values()) {
            router.route(changes, budget, changed::add);
        }
    }

    @Override
    public void onBigStep(Changes difference, Moment moment) {
        releaseAll();
        firstUpdates.clear();
        SqlError error = view.contents().error();
        if (error != null) {
            onDropped(error);
            return;
        }
        slowLane.release();
        BigStep.send(env, difference, moment, List.copyOf(topics.values()));
        published = moment;
    }

    @Override
    public void onAdvanced(Moment moment, boolean newFrontier) {
        firstUpdates.clear();
        SqlError error = view.contents().error();
        if (error != null) {
            onInterrupted();
            onDropped(error);
            return;
        }
        slowDown(moment);
        if (changed.isEmpty() && (due.isEmpty() || !newFrontier)) {
            published = moment;
            return;
        }
        long now = env.nanoTime();
        pauseIfShortOfTime(now);
        changed.forEach(topic -> publish(topic, moment, now));
        changed.clear();
        published = moment;
        tellDue(moment, now);
        fanOut.spend(now, env.nanoTime());
    }

    /** Passes the step to the slow lane, with the topics that have overspent in it. */
    private void slowDown(Moment moment) {
        List<Topic> slowed = List.of();
        if (isAnySlowed()) {
            slowed = changed.stream()
                    .filter(topic -> topic.isSlowed() && !topic.isDeserted())
                    .toList();
            changed.removeIf(Topic::isSlowed);
        }
        for (Topic topic : slowed) {
            release(topic);
            closeTopic(topic);
            topic.discard();
            topic.subscribers().forEach(Subscriber::slowDown);
        }
        slowLane.onStep(slowed, pieces, moment);
        pieces.clear();
    }

    private boolean isAnySlowed() {
        for (int i = 0; i < changed.size(); i++) {
            if (changed.get(i).isSlowed()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void onInterrupted() {
        changed.forEach(Topic::onInterrupted);
        changed.clear();
        pieces.clear();
    }

    @Override
    public void onReplaced(ViewContents previous, Moment moment) {
        releaseAll();
        firstUpdates.clear();
        slowLane.release();
        List.copyOf(topics.values())
                .forEach(topic -> List.copyOf(topic.subscribers()).forEach(Subscriber::onStepsLost));
        for (Topic topic : List.copyOf(topics.values())) {
            Filter filter = topic.filter();
            Query difference = new Query(filter, view.contents().candidates(filter), previous.candidates(filter));
            SharedAnswer.send(env, difference, moment, topic.subscribers());
        }
        published = moment;
    }

    @Override
    public void onDropped(SqlError error) {
        releaseAll();
        List.copyOf(topics.values()).forEach(topic -> topic.end(error));
        slowLane.topics().forEach(topic -> topic.end(error));
    }

    @Override
    public void onClosed() {
        releaseAll();
        onInterrupted();
        slowLane.release();
        List.copyOf(topics.values()).forEach(Topic::rejoin);
    }

    @Override
    public boolean isInUse() {
        return !topics.isEmpty() || !slowLane.isEmpty();
    }

    private Topic openTopic(Filter filter) {

        Topic topic = new Topic(filter);
        routers.computeIfAbsent(filter.keyColumns(), Router::new).add(topic);
        return topic;
    }
}
