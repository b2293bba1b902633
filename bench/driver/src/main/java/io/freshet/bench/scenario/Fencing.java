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
 * What the stores counted as a zombie woke. A handover has stale deltas too, so a refusal is the zombie's for certain
 * only if no lease was granted around it.
 */
public record Fencing(long refusals, long leasesGranted) {
    /** How long before the zombie wakes to start watching: a handover's last deltas are refused within this time. */
    public static final Duration LEAD = Duration.ofSeconds(3);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(250);

    /** Counts from now until the first refusal that comes after {@link #LEAD}, when the zombie should wake. */
    public static CompletableFuture<Fencing> watch(Endpoint gateway) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (HttpClient http = HttpClient.newHttpClient()) {
                        return watch(http, gateway);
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

    private static Fencing watch(HttpClient http, Endpoint gateway) throws IOException, InterruptedException {
        Map<String, Long> leasesBefore = leases(scrape(http, gateway));
        Thread.sleep(LEAD.minusSeconds(1));
        Map<String, Long> refusalsBefore = refusals(scrape(http, gateway));
        long deadline = Clock.now() + PATIENCE.toNanos();
        Fencing seen;
        do {
            Thread.sleep(POLL);
            List<String> now = scrape(http, gateway);
            seen = new Fencing(rise(refusalsBefore, refusals(now)), rise(leasesBefore, leases(now)));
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

    private static Map<String, Long> refusals(List<String> lines) {
        return counters(lines, "freshet_store_refused_deltas_total", "reason=\"stale_token\"");
    }

    private static Map<String, Long> leases(List<String> lines) {
        return counters(lines, "freshet_store_lease_requests_total", "granted=\"true\"");
    }

    private static Map<String, Long> counters(List<String> lines, String metric, String label) {
        return lines.stream()
                .filter(line -> line.startsWith(metric) && line.contains(label))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Math.round(Double.parseDouble(line.substring(line.lastIndexOf(' '))))));
    }
}
