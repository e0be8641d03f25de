# Slow peers and slow links

## A slow link or a trickling source

## Connections
