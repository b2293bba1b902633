package io.freshet.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * What the stores counted of a zombie as it woke. A handover has stale deltas too, so a refused one was computed before
 * the pause for certain only if the worker was granted no lease around it.
 */
public record Fencing(long refusals, long leasesGranted) {
    /** How long before the zombie wakes to start watching: a handover's last deltas are refused within this time. */
    public static final Duration LEAD = Duration.ofSeconds(3);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(250);

    private static final String EVENTS = "freshet_store_lease_events_total";

    /** The lines of /metrics that begin with a name and have all of some labels. */
    record Series(String metric, List<String> labels) {
        Map<String, Long> in(List<String> lines) {
            return lines.stream()
                    .filter(line -> line.startsWith(metric) && labels.stream().allMatch(line::contains))
                    .collect(Collectors.toMap(
                            line -> line.substring(0, line.lastIndexOf(' ')),
                            line -> Math.round(Double.parseDouble(line.substring(line.lastIndexOf(' '))))));
        }
    }

    record Counters(Series refusals, Series leases) {
        /** The worker's own. Stores of 0.5.0 count only all workers together, which proves as much if no lease moves. */
        static Counters of(String worker, List<String> scraped) {
            String label = "worker=\"" + worker + "\"";
            return scraped.stream().anyMatch(line -> line.startsWith(EVENTS))
                    ? new Counters(
                            new Series(EVENTS, List.of(label, "event=\"fenced\"")),
                            new Series(EVENTS, List.of(label, "event=\"granted\"")))
                    : new Counters(
                            new Series("freshet_store_refused_deltas_total", List.of("reason=\"stale_token\"")),
                            new Series("freshet_store_lease_requests_total", List.of("granted=\"true\"")));
        }
    }

    /** Counts from now until the first refusal that comes after {@link #LEAD}, when the zombie should wake. */
    public static CompletableFuture<Fencing> watch(Endpoint gateway, String worker) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (HttpClient http = HttpClient.newHttpClient()) {
                        return watch(http, gateway, worker);
                    } catch (IOException | InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    /** Tells what a watch has found, or why it failed, as it does where the gateways ask for TLS. */
    static void report(CompletableFuture<Fencing> watch, Stage.Notes notes) {
        try {
            Fencing found = watch.join();
            if (found.isProved()) {
                notes.remark(found.toString());
            } else {
                notes.doubt(found.toString());
            }
        } catch (CompletionException e) {
            notes.doubt("the zombie's refusal is not proved, for want of /metrics: " + e.getCause());
        }
    }

    public boolean isProved() {
        return refusals > 0 && leasesGranted == 0;
    }

    @Override
    public String toString() {
        return "%s: as it woke, the stores refused %d stale deltas and granted %d leases"
                .formatted(
                        isProved() ? "the zombie was refused" : "the zombie's refusal is not proved",
                        refusals,
                        leasesGranted);
    }

    private static Fencing watch(HttpClient http, Endpoint gateway, String worker)
            throws IOException, InterruptedException {
        List<String> first = scrape(http, gateway);
        Counters counters = Counters.of(worker, first);
        Map<String, Long> leasesBefore = counters.leases.in(first);
        Thread.sleep(LEAD.minusSeconds(1));
        Map<String, Long> refusalsBefore = counters.refusals.in(scrape(http, gateway));
        long deadline = Clock.now() + PATIENCE.toNanos();
        Fencing seen;
        do {
            Thread.sleep(POLL);
            List<String> now = scrape(http, gateway);
            seen = new Fencing(
                    rise(refusalsBefore, counters.refusals.in(now)), rise(leasesBefore, counters.leases.in(now)));
        } while (seen.refusals == 0 && Clock.now() < deadline);
        return seen;
    }

    /** Each node's counter by itself, since one may fall silent, or start again from zero. */
    static long rise(Map<String, Long> before, Map<String, Long> now) {
        return now.entrySet().stream()
                .mapToLong(counter -> {
                    long earlier = before.getOrDefault(counter.getKey(), 0L);
                    return counter.getValue() - (counter.getValue() < earlier ? 0 : earlier);
                })
                .sum();
    }

    private static List<String> scrape(HttpClient http, Endpoint gateway) throws IOException, InterruptedException {
        String login = Base64.getEncoder().encodeToString((gateway.user() + ":" + gateway.password()).getBytes(UTF_8));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d/metrics".formatted(gateway.host(), gateway.port() + 1)))
                .header("Authorization", "Basic " + login)
                .timeout(PATIENCE)
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines()).body().toList();
    }
}
