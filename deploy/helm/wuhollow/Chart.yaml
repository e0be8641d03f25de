apiVersion: v2
name: wuhollow
description: One member's peers, orderers and gateways of a Wuhollow Ledger network
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
