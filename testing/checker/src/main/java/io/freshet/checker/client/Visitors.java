package io.freshet.checker.client;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Clients of a gateway that has joined. When it leaves, they move to one of the first. */
public final class Visitors {
    private final Gateway gateway;
    private final Context context;
    private final List<Subscriber> subscribers;
    private final List<Client> all = new ArrayList<>();

    public Visitors(Context usual, Gateway gateway, SplittableRandom random) {
        this.gateway = gateway;
        Gateways gateways = new Gateways(List.of(gateway, usual.gateways().pick(0)));
        this.context = new Context(gateways, usual.judge(), usual.verdict(), usual.meter());
        this.subscribers = View.STANDING.stream()
                .flatMap(view -> Stream.of(Subscriber.Route.COPY, Subscriber.Route.HTTP)
                        .map(route -> new Subscriber(context, view, route, Subscriber.Style.PROBE, 0)))
                .toList();
        subscribers.forEach(context.meter()::watch);
        all.addAll(subscribers);
        all.add(new Reader(context, Reader.Style.SELECT, 0, random.split()));
        all.add(new Reader(context, Reader.Style.READ_ONLY_TRANSACTION, 0, random.split()));
        all.forEach(Client::start);
    }

    /** Checks that the new gateway serves them all, just before it is drained. */
    public void expectDrain() {
        context.verdict()
                .check(
                        Promise.MEMBERSHIP,
                        subscribers.stream()
                                .allMatch(each -> each.gateway().equals(gateway) && each.hasReached(Frontier.EMPTY)),
                        () -> gateway + " has joined, but does not serve its subscribers");
        context.gateways().strike(gateway.name());
    }

    public void leave() {
        all.forEach(Client::stop);
        all.forEach(client -> client.await(Duration.ofSeconds(5)));
    }
}
