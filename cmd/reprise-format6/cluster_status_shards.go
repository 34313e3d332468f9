package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const busiestShardCount = 10

type shardLoad struct {
	Shard           int     `json:"shard"`
	Group           int     `json:"group"`
	WritesPerSecond float64 `json:"writes_per_second"`
}

func printBusiestShards(ctx context.Context, output io.Writer, cluster *client.Client, printsJSON bool) error {
	rates, err := cluster.MeasureShardLoad(ctx, time.Second)
	if err != nil {
		return err
	}
	shardMap, loads, totalRate := rpc.GetShardMap(cluster.GetTopology()), []shardLoad{}, 0.0
	for shard, rate := range rates {
		if rate > 0 {
			loads, totalRate = append(loads, shardLoad{shard, shardMap.GetGroup(shard), rate}), totalRate+rate
		}
	}
	slices.SortStableFunc(loads, func(a, b shardLoad) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	loads = loads[:min(len(loads), busiestShardCount)]
	if printsJSON {
		return json.NewEncoder(output).Encode(loads)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tGROUP\tWRITES/S\tSHARE")
	for _, load := range loads {
		fmt.Fprintf(table, "%d\t%d\t%.0f\t%.1f%%\n", load.Shard, load.Group, load.WritesPerSecond, 100*load.WritesPerSecond/totalRate)
	}
	return table.Flush()
}
