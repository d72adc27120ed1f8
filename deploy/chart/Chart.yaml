apiVersion: v2
name: splitpoint
description: Capture nodes in three zones, sweepers and the incident pages
version: 0.1.0
kubeVersion: ">=1.25.0-0"
