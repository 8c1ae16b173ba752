apiVersion: v2
name: medoid
description: Pick the k points that best represent billions of embeddings
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.27.0-0"
