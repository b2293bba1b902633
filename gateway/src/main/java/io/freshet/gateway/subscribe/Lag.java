package io.freshet.gateway.subscribe;

/** How far a stalled view is behind, and why. */
public record Lag(String view, long millis, String waitingFor) {
    public String message() {
        return "view \"" + view + "\" is " + millis + " ms behind, waiting for: " + waitingFor;
    }
}
