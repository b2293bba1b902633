package io.freshet.store.publish;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Beside;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Publishing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies pieces to all of a shard's voters, and submits each one's record once they all hold it. It has no answer to a
 * voter that fails: it exists to measure the most that keeping deltas out of the log can gain.
 */
final class Copier {
    private final Env env;
    private final List<String> voters;
    private final Consumer<Publishing.Submit> toLeader;
    private final List<Link<Command.Apply>> links = new ArrayList<>();
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final long[] held;
    private long copied;

    private record Waiting(Publishing.Submit submit, long copies) {}

    Copier(Env env, List<String> voters, Consumer<Publishing.Submit> toLeader) {
        this.env = env;
        this.voters = voters;
        this.toLeader = toLeader;
        this.held = new long[voters.size()];
    }

    void submit(long id, Command command) {
        if (command instanceof Command.Apply piece) {
            connect();
            links.forEach(link -> link.send(piece));
            waiting.add(new Waiting(new Publishing.Submit(id, Beside.recordOf(piece)), ++copied));
        } else {
            waiting.add(new Waiting(new Publishing.Submit(id, command), copied));
        }
        release();
    }

    private void connect() {
        while (links.size() < voters.size()) {
            int voter = links.size();
            links.add(env.network().connect(voters.get(voter), Beside.PROTOCOL, _ -> {
                held[voter]++;
                release();
            }));
        }
    }

    private void release() {
        long everywhere = Arrays.stream(held).min().orElseThrow();
        while (!waiting.isEmpty() && waiting.getFirst().copies <= everywhere) {
            toLeader.accept(waiting.removeFirst().submit);
        }
    }
}
