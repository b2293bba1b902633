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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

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

    /** What a watch has found, or why it failed, as it does where the gateways ask for TLS. */
    static String describe(CompletableFuture<Fencing> watch) {
        return watch.thenApply(Fencing::toString)
                .exceptionally(
                        failure -> "the zombie's refusal is not proved, for want of /metrics: " + failure.getCause())
                .join();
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
        long leasesBefore = totals(http, gateway).leasesGranted;
        Thread.sleep(LEAD.minusSeconds(1));
        long refusalsBefore = totals(http, gateway).refusals;
        long deadline = Clock.now() + PATIENCE.toNanos();
        Fencing now;
        do {
            Thread.sleep(POLL);
            now = totals(http, gateway);
        } while (now.refusals == refusalsBefore && Clock.now() < deadline);
        return new Fencing(now.refusals - refusalsBefore, now.leasesGranted - leasesBefore);
    }

    private static Fencing totals(HttpClient http, Endpoint gateway) throws IOException, InterruptedException {
        String login = Base64.getEncoder().encodeToString((gateway.user() + ":" + gateway.password()).getBytes(UTF_8));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d/metrics".formatted(gateway.host(), gateway.port() + 1)))
                .header("Authorization", "Basic " + login)
                .timeout(PATIENCE)
                .build();
        List<String> lines =
                http.send(request, HttpResponse.BodyHandlers.ofLines()).body().toList();
        return new Fencing(
                sum(lines, "freshet_store_refused_deltas_total", "reason=\"stale_token\""),
                sum(lines, "freshet_store_lease_requests_total", "granted=\"true\""));
    }

    private static long sum(List<String> lines, String metric, String label) {
        return lines.stream()
                .filter(line -> line.startsWith(metric) && line.contains(label))
                .mapToLong(line -> Math.round(Double.parseDouble(line.substring(line.lastIndexOf(' ')))))
                .sum();
    }
}
