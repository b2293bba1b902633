package io.freshet.mirror.delivery;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Watcher;
import io.freshet.runtime.Env;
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
    /** Each looks at every row, so with more it would cost more than it saves. */
    private static final int MOST_NARROWING_ROUTERS = 4;

    private final Env env;
    private final FollowedView view;
    private final Map<Filter, Topic> topics = new LinkedHashMap<>();
    private final Map<KeyColumns, Router> routers = new LinkedHashMap<>();
    private final StepBudget budget = new StepBudget();
    private final List<Topic> changed = new ArrayList<>();
    /** Those who get the next new frontier even if it brings them no row. */
    private final Set<Subscriber> due = new LinkedHashSet<>();
    /** The first updates made at the view's present moment, for the many who connect together. */
    private final Map<Start, SharedAnswer> firstUpdates = new HashMap<>();

    private long topicsOpened;
    private @Nullable Moment quietMoment;
    private Mailbox.@Nullable Entry quiet;

    /** What a subscriber already has: nothing, or the rows of some definition of the view at a frontier. */
    record Start(Filter filter, long definition, @Nullable Frontier after) {}

    Audience(Env env, FollowedView view) {
        this.env = env;
        this.view = view;
    }

    FollowedView view() {
        return view;
    }

    /** Adds a subscriber, whose first update is the answer to this query. */
    void join(Subscriber subscriber, Start start, Supplier<Query> query, Moment moment) {
        topics.computeIfAbsent(start.filter, this::openTopic).subscribers().add(subscriber);
        SharedAnswer known = firstUpdates.get(start);
        if (known == null || !known.isNamedAs(moment) || !known.alsoTo(subscriber)) {
            firstUpdates.put(start, SharedAnswer.send(env, query.get(), moment, List.of(subscriber)));
        }
    }

    void leave(Subscriber subscriber) {
        due.remove(subscriber);
        Topic topic = topics.get(subscriber.filter());
        if (topic != null
                && topic.subscribers().remove(subscriber)
                && topic.subscribers().isEmpty()) {
            topics.remove(topic.filter());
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

    /** The update that brings this moment and no rows. */
    Mailbox.Entry quietUpdate(Moment moment) {
        if (quiet == null || !moment.equals(quietMoment)) {
            quietMoment = moment;
            quiet = Mailbox.Entry.of(new Update(moment, List.of()));
        }
        return quiet;
    }

    @Override
    public void onChanges(RowBatch changes) {
        if (changed.isEmpty()) {
            budget.nextStep();
        }
        budget.nextPiece(changes.byteSize());
        for (Router router : routers.values()) {
            router.route(changes, budget, changed::add);
        }
    }

    @Override
    public RowBatch narrow(RowBatch changes) {
        if (routers.size() > MOST_NARROWING_ROUTERS || routers.keySet().stream().anyMatch(KeyColumns::isEmpty)) {
            return changes;
        }
        Router[] all = routers.values().toArray(Router[]::new);
        RowBatch.Builder kept = RowBatch.builder();
        for (RowBatch.Cursor row = changes.cursor(); all.length > 0 && row.next(); ) {
            for (Router router : all) {
                if (router.hasTopicFor(row)) {
                    kept.add(row);
                    break;
                }
            }
        }
        return kept.size() > changes.size() / 2 ? changes : kept.build();
    }

    @Override
    public long breadth() {
        return topicsOpened;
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
        if (changed.isEmpty() && (due.isEmpty() || !newFrontier)) {
            return;
        }
        long now = env.nanoTime();
        changed.forEach(topic -> topic.publish(env, moment, now, budget));
        changed.clear();
        for (Subscriber subscriber : due.toArray(Subscriber[]::new)) {
            if (!subscriber.hasReached(moment)) {
                subscriber.send(quietUpdate(moment), moment, now);
            }
        }
    }

    @Override
    public void onInterrupted() {
        changed.forEach(Topic::discard);
        changed.clear();
    }

    @Override
    public void onReplaced(ViewContents previous, Moment moment) {
        firstUpdates.clear();
        for (Topic topic : List.copyOf(topics.values())) {
            Filter filter = topic.filter();
            Query difference = new Query(filter, view.contents().candidates(filter), previous.candidates(filter));
            SharedAnswer.send(env, difference, moment, topic.subscribers());
        }
    }

    @Override
    public void onDropped(SqlError error) {
        List.copyOf(topics.values()).forEach(topic -> topic.end(error));
    }

    @Override
    public void onClosed() {
        onInterrupted();
        for (Topic topic : List.copyOf(topics.values())) {
            List.copyOf(topic.subscribers()).forEach(Subscriber::rejoin);
        }
    }

    @Override
    public boolean isInUse() {
        return !topics.isEmpty();
    }

    private Topic openTopic(Filter filter) {
        topicsOpened++;
        Topic topic = new Topic(filter);
        routers.computeIfAbsent(filter.keyColumns(), Router::new).add(topic);
        return topic;
    }
}
