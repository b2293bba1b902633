apiVersion: v2
name: freshet
description: Keeps SQL views fresh, and is never wrong when machines fail.
version: 0.5.1
appVersion: 0.5.1
kubeVersion: ">=1.27.0-0"
